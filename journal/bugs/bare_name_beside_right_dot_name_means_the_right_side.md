# `mag - right.mag` was always zero

**Found by** an independent tester of matches.

**How it showed.** `where="abs(mag - right.mag) < 1"` kept every pair. Beside any other right column, `mag` was the
right side's too.

**Cause.** A term was tried on each side in turn, and was given to any side on which it compiled.

**Fix.** Names are bound first, and one with two meanings is refused with both spellings. See
[0531](../0531-names-are-bound-before-terms-are-placed.md).

**Test.** `test_a_name_that_both_sides_have_needs_its_side_beside_one_that_has`.

**Cost.** A stored receipt with such a condition is now refused with that message. `match` with `batch` gives its pairs
under a mended condition.

**What the fix broke at first.** Sending such a stored visit again was `InvalidInput`, which says that it is not stored.
A repeat is no longer judged by the matches that were stored with it. `tests/embedded/test_store_of_5727d02d.py` pins that.

**Independent check.** Bare, quoted and wrongly spelled names were tried beside each side's, in nine conditions of a match and one of a receipt. Each term that had a bare name with two meanings beside a name with a side was refused, and the others gave the right rows or named the unknown column.
