# Two runs that overlap store a growing folder twice

**Found by** an independent tester of the clients.

**How it showed.** A job sends a folder without a key. Its next run begins before the first has ended, when the folder has one more file. Both succeed, and the first run's rows are there twice.

**Cause.** The sender looks for its rows once, before it sends them, and the commit does not depend on that look. The two runs have different rows, and so different keys.

**Fix.** The ledger voids a commit that shares a row with a batch that came after its look, and the sender looks again ([0690](../0690-a-look-holds-until-the-commit.md)).

**Test.** `test_of_two_runs_that_overlap_one_is_refused` and the random runs, in [`test_files_stored_once.py`](../../tests/test_files_stored_once.py), fail without the fix.

**Cost.** Each file without a key adds three hashes to its entry. Files that share such a row and come at once are sent twice.

**Independent check.** In about 440 races of eight senders of a growing CSV, with cut connections and killed gateways, members and nodes, no row was doubled and no receipt lost, but different files that share the numbers of one row starved each other (57 and 72 of 300 timed out). That [has been mended](files_with_one_common_row_starve_each_other.md).
