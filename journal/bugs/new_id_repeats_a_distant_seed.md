# A new id repeats a distant seed

**Found by** [an independent search](../0990-a-search-of-changing-rows.md).

**How it shows.** A survey seeds an object with the id 1. A detection far from it, whose `new_id` is also 1, then founds a second object with that id. The survey must keep those ids unique, but a slip should be refused. Merging either object is refused.

**Cause.** A group looked its new ids up only if a row may have been sent before: after an upsert, a replacement, a retraction or a withdrawal. To look them up for every group would cost a camera a request for each.

**Fix.** The ledger notes every id that comes into use, and [one rule](../1010-an-id-names-one-object.md) covers seeds, retractions and races.

**Test.** `test_no_two_objects_have_one_id_however_far_apart_they_are`, in `tests/test_survey_objects.py`.

**Cost.** A look-up for each group whose new ids lie among older ones.
