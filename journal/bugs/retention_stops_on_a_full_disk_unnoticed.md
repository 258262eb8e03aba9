# A retention stopped on a full disk while `health` passed

**Found by** an independent tester.

**How it showed.** An embedded store that could not append an entry kept its old batches, and only logged that.

**Cause.** Nothing kept the failure.

**Fix.** `health` runs the retention, and reports each catalog for which that fails.

**Test.** `test_health_fails_while_old_batches_cannot_be_retracted` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** None.
