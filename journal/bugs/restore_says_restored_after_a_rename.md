# A repeated restore said "restored" after one of its results had been renamed

**Found by** an independent tester of the operator's tools.

**How it showed.** It exited with 0, though a name of the back-up now had other rows.

**Cause.** The check for what had changed since the restore knew drops and retractions, but not renames.

**Fix.** A rename counts too.

**Test.** `test_a_restore_is_not_taken_for_a_repeat_after_a_rename`, in `tests/backup/test_twins.py`.

**Cost.** None.
