# A restore passed over a damaged back-up in silence

**Found by** the independent tester who made the last check of the promises.

**How it showed.** Of two back-ups of one version, the one that reached further back was damaged. The restore took the other, without the warning that the manual promises, so nothing said that older versions were missing.

**Cause.** The warning went to the log, and only servers have one.

**Fix.** The caller of a restore is handed the warning, and the command prints it.

**Test.** `test_a_restore_says_that_it_passes_over_a_damaged_back_up` in `tests/backup/test_failed_restores.py`.

**Cost.** None.
