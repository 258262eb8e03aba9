# A new id repeats a distant seed

**Found by** [an independent search](../0990-a-search-of-changing-rows.md).

**How it shows.** A survey seeds an object with the id 1. A detection far from it, whose `new_id` is also 1, then founds a second object with that id. The survey must keep those ids unique, but a slip should be refused. Merging either object is refused.

**Cause.** A group looks its new ids up only if a row may have been sent before: after an upsert, a replacement, a retraction or a withdrawal. To look them up for every group would cost a camera a request for each.

**A possible fix.** Keep the range of the ids that have been seeded, and look up only the new ids that fall within it. A seed that races with the visit must then void it.

**Test.** `tests/known_issues/new_id_repeats_a_distant_seed.py`.
