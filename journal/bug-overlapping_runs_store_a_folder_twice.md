# Two runs that overlap store a growing folder twice

**Found by** an independent tester of the clients. It is **open**.

**How it shows.** A job sends a folder without a key. Its next run begins before the first has ended, when the folder has one more file. Both succeed, and the first run's rows are there twice.

**Cause.** The sender looks for its rows once, before it sends them, and the commit does not depend on that look. The two runs have different rows, and so different keys.

**Why it is not fixed.** The ledger would have to void such a batch if its catalog had gained another since the look. Parallel senders of different files would then send their rows again and again. A commit that is staged once and looked at again is left to try.

**Test.** `tests/known_issues/overlapping_runs_store_a_folder_twice.py`.
