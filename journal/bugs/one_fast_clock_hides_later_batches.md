# One batch from a fast clock hid later batches from `at=`

**Found by** an independent tester.

**How it showed.** After one batch from a process that was a day ahead, every later batch was dated tomorrow. A query at the present time lacked them.

**Cause.** The ledger's time never goes back, and any entry moved it on, even a reader's.

**Fix.** The store [checks its clock](../1121-an-embedded-store-checks-its-clock.md), so one wrong process dates its batch rightly. Entries that make no version have no stamp. If a wrong time gets in all the same, the times that it puts in doubt are refused: at once because the ledger is ahead of the clock, and for good because, at level 2, the ledger notes over which times the clock went back.

**Test.** `test_one_process_is_outvoted` and `test_a_time_is_refused_if_later_batches_have_been_dated_after_it` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** None.

**What remains.** If the whole machine's clock was wrong, the batches keep their wrong times, because times must rise with versions.
