# A node that was started on another node's disk could delete packs there

**Found by** the independent audit.

**How it showed.** In one of two nights of an independent audit, two nodes were started on each other's disks, and the packs on both changed. That broke P21 of [the promises](../../tests/promises.md).

**The cause** was found by reading. A gateway tells each node to discard a staging whose commit has become impossible. That was the only change to a disk for which the node did not first check whose the disk was.
What it deleted could never have been committed, so no rows were lost.

**The fix.** A node ignores such word until a greeting, or a call that names the disk, has shown that the disk is its own.

**The test** is `a_staging_is_not_settled_on_the_disk_of_another_node`, in `crates/cluster/src/node/greeting.rs`. It was seen to fail without the fix. The night was not played again for this entry.

**The cost.** Garbage that is discarded just as a node starts stays until a sweep.

**Independent check.** It was only read. A gateway discards only a whole staging that can never commit, so word that reaches the wrong node cannot delete a copy that counts. Word that is ignored leaves only garbage.

**Independent check.** A later one held six batches half staged, exchanged the disks of two nodes, and let the batches time out. With `5aa71dc`, 37 packs were deleted from those disks. With the fix none was, in two runs of two.
