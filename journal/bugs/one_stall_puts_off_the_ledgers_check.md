# One stall put off the next check of a ledger for hours

**Found by** an independent tester of the operator's tools.

**How it showed.** A served store's disk stalled for 20 s. A page of its ledger was lost afterwards and never mended, and the store did not open again.

**Cause.** A check rests for 500 times as long as it took, and that time included its wait for the disk.

**Fix.** The rest goes by the quicker of the last two checks, and is at most ten minutes (`cluster/src/embedded/ledger_check.rs`).

**Test.** `one_stall_does_not_put_off_the_next_check_and_nothing_does_for_long`, in that file.

**Cost.** A ledger that takes over 1.2 s to check is checked more often than before.
