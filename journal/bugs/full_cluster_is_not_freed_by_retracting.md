# A full cluster was not freed by retracting most of its batches

**Found by** an independent tester.

**How it showed.** Five nodes with disks of 150 MiB filled. Four of every five visits of a night were retracted and expired, and no space came back.

**Cause, fix, tests and cost** are those of [the same bug on larger disks](full_cluster_cannot_free_retracted_rows.md). These disks also showed that a reserve of a 32nd, which was 5 MiB, is too small to rewrite one merged segment.
