# A served store could not mend two kinds of damage to its ledger

**Found by** an independent tester of the operator's tools.

**How it showed.** `ledger.sqlite` was cut to 0 bytes. Or its page of checkpoints was zeroed, and another process then stored one more batch. The server neither mended the file nor could be backed up, and the store never opened again.

**Cause.** SQLite takes an empty file for a new database, so it reported no damage. And every read of new entries first read the checkpoints, so a server that was one entry behind could not catch up.

**Fix.** A file with no entry at all counts as damaged, if the segments confirm that the process remembers the last entry (`is_blank`, in `ledger/src/embedded/tail.rs`). It cannot be another copy's history, so nothing is lost by replacing it.
A follower that cannot read the checkpoints reads on in the log, which must have no gap.

**Tests.** Those of a ledger that is cut to nothing, and of the page of checkpoints, in `tests/embedded/test_mending.py`.

**Cost.** None.
