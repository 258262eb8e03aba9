# A restore with swapped paths turned the place into a store

**Found by** an independent tester of the operator's tools.

**How it showed.** It failed, but every later back-up to that place was then refused.

**Cause.** The target was made before the back-up was looked for.

**Fix.** The back-up is looked for first, and a target that holds back-ups is refused.

**Test.** `test_a_restore_from_or_to_the_wrong_place_makes_no_store`, in `tests/backup/test_twins.py`.

**Cost.** Two more listings.
