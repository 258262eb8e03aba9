# A restored catalog at once retracted what had come of age

**Found by** an independent tester.

**How it showed.** An old back-up of a catalog with a retention lost its rows at the first call after the restore, though they may be what it was restored for.

**Cause.** The retention knew nothing of restores.

**Fix.** If the oldest batch was too old already at the restore, the catalog retracts nothing until it gets a batch or another `retain`. So a camera that resumes has its retention back at once.

**Test.** `test_batches_that_are_too_old_when_they_are_restored_stay_until_the_catalog_is_used` in `tests/backup/test_times_and_tokens.py`.

**Cost.** None.
