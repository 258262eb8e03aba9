# Small batches that fitted their quota were denied if they were sent at once

**Found by** an independent tester of the core. It was a regression from holding groups to the quota.

**How it showed.** Two tiny tables counted for 8 MiB of 9. Batches of 3.6 MiB in all were stored if they came one by one, and some were `Denied` if they came together.

**Cause.** A table counts for at least 4 MiB. A group added its earlier batches on top of that, though they did not raise it.

**Fix.** A group's earlier batches count only beyond what their table already counts for, just as they would have one by one.

**Test.** `test_small_batches_that_fit_one_by_one_fit_at_once`, in `tests/cluster/test_ownership.py`.

**Cost.** One more pass over a private catalog's segments for each group. Public catalogs are not affected.
