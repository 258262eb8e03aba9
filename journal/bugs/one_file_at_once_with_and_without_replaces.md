# One file that is sent twice at once, once with `replaces`, is stored twice

**Found by** an independent tester of the fixes to files. It is a regression from one of them.

**How it showed.** If one file without a key is sent twice at once, and only one of the calls has `replaces`, both can be stored.

**Cause.** Since [a file may replace its own batch](file_cannot_replace_its_own_batch.md), the two calls have different keys, and their rows are compared only before the commit.

**Fix.** It is [the same](../0690-a-look-holds-until-the-commit.md) as for a grown folder.

**Test.** `test_random_runs_store_each_row_once_and_refuse_no_new_ones`, in [`test_files_stored_once.py`](../../tests/test_files_stored_once.py), fails without the fix.

**Cost.** None of its own.

**Independent check.** One file submitted at once with and without `replaces` was stored once, embedded and on a cluster, and the old script passes.
