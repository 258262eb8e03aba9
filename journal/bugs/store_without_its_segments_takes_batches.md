# A store took batches while its folder of segments was not mounted

**Found by** an independent tester of the embedded store.

**How it showed.** Five batches were acknowledged into the empty mount point. Once the disk was back they were hidden, and sending them again stored nothing.

**Cause.** An empty folder was taken for a replaced disk, which an embedded store can never fill again.

**Fix.** A ledger whose node has joined refuses a folder that is absent or blank. It does so before anything is made there, for a new label would be in the way of the right files.
A folder with another disk's label is refused too, unless it has some of the segments.

**Test.** `test_a_store_without_its_segments_is_refused_and_left_as_it_is`, in `tests/embedded/test_evidence.py`.

**Cost.** A store that has lost its whole folder of segments can no longer list its catalogs.

**Independent check.** A tester left an older copy of the segments under the mount point, and the store acknowledged batches that were hidden once the disk was back, and that sending again did not restore. A mount point with only lost+found, a dangling link and a folder swapped while open took no batch. That has [its own entry](store_on_its_stale_segments_takes_batches.md).
