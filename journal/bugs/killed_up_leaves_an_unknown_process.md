# A killed `cluster up` left a process that `down` did not stop

**Found by** an independent tester, who killed it after 60 ms.

**How it showed.** One member of the ledger ran on, and kept its ports.

**Cause.** A process was started first, and its id was recorded afterwards.

**Fix.** Each starts as a shell that waits for a line from the command, which comes once the id is recorded. Without that line it ends (`launcher/src/local_cluster/spawn.rs`).

**Test.** `test_an_up_that_is_killed_before_it_has_recorded_a_process_leaves_none_running`, in `tests/cluster/test_founding.py`.

**Cost.** A local cluster needs `/bin/sh`.
