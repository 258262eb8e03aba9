# A mended ledger could never finish a checkpoint

**Found by** an independent tester of the operator's tools.

**How it showed.** An old page of the log was lost, and mended. Later, 50 openings took `ledger.sqlite` from 3.3 to 26.6 MB, while `health --check` passed.

**Cause.** The dead page stayed in the table, so each checkpoint failed when it came to delete the old entries. Only one that succeeded freed the chunks of those that had failed.
The check read only what an opening needs, and so never saw that page again.

**Fix.** [The ledger is mended into a new file](../0620-mending-into-a-new-file.md). A page may also be lost among entries that a checkpoint already covers, so the check now has SQLite look at the structure of the whole file.
A checkpoint that fails removes its own chunks.

**Test.** `test_a_ledger_that_loses_a_page_is_as_good_as_new_for_all_its_users` and `test_a_checkpoint_that_cannot_be_finished_leaves_nothing_behind`, in `tests/embedded/test_mending.py`.

**Cost.** Each check passes over the file once more, and commits wait for that pass. Checks still take at most a five-hundredth of the time.
