# `cluster down` left a moved cluster running

**Found by** an independent tester of the operator's tools. [Our fix for copies of a cluster](cluster_up_on_a_copy_gives_the_original.md) had caused it.

**How it showed.** A running cluster's folder was moved to another file system, by copying and deleting. `cluster down` on it exited with 0, and stopped none of its 11 processes.

**Cause.** A process whose working directory was not this folder counted as another copy's, even if that directory had been deleted.

**Fix.** A folder may also stop a process that it names and whose own folder is deleted. Such a process still does not count as running here, or `cluster up` would hand out a cluster that writes to deleted files.

**Test.** `tests/cluster/test_moved_folder.py`.

**Cost.** None.
