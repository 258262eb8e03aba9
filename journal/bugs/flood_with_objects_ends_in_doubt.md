# Flood with objects ends in doubt

**Found by** an independent tester.

**How it showed.** In a flood of batches with `Associate`, hundreds end as `OutcomeUnknown` where they should be refused, even with a timeout of 40 s.

**Cause.** This is a guess. A batch that has been admitted waits for its group and then for its field's turn, and neither wait knows the caller's deadline.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/flood_with_objects_ends_in_doubt.py` is expected to fail.
