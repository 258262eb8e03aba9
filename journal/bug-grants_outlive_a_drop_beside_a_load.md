# A new private table had a dropped one's grants

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A load in parts began just as its shared table was dropped. The next table of that name could be read and written by all who could use the old one.

**Cause.** A drop spares a load that began after it was asked for. That load had a copy of the table's grants, and gave them to the next catalog of the name.

**Fix.** Such a drop is void, and its client asks afresh, so the load goes with the table. To drop the newer load outright would have broken the promise that a late drop touches nothing newer. A load also gives a new catalog only its owner, which covers those that an earlier release has left behind.

**Test.** `test_a_load_that_begins_beside_a_drop_goes_with_it_and_leaves_no_grants`, in `tests/cluster/test_lost_answers.py`, and `tests/backup/test_old_verdicts.py`.

**Cost.** [A new format](0521-format-12.md). A table that has already inherited grants keeps them, for nothing tells them from grants that were meant.
