# The first process to open a store could backdate its batch

**Found by** an independent tester.

**How it showed.** A process whose clock was a minute slow was the first to open a store. Its batch was dated before a time that had been answered.

**Cause.** The same as for [a fast clock](first_opener_with_a_fast_clock_retracts_fresh_batches.md).

**Fix.** The kernel and the file system together outvote it.

**Test.** `test_so_is_the_first_to_open_the_store` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** None.
