# The time of a lost batch gave other rows after a restore

**Found by** an independent tester.

**How it showed.** After a restore, a lost batch's version was `NotFound`, but its time silently gave the back-up's rows.

**Cause.** A restore left a gap in the numbers, and none in the times.

**Fix.** At level 2 the ledger keeps the times between each back-up and its restore, and they are `NotFound`. The back-up of an embedded store says until when it is complete, so that the times after its last batch still work.

**Test.** `test_a_time_after_the_back_up_is_refused_until_the_restore` in `tests/backup/test_times_and_tokens.py`.

**Cost.** A cluster's back-up is known to be complete only until its last entry, so up to some seconds before it are refused too.
