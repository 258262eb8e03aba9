# Three more ways in which an entry could count a copy that was not there

**Found by** an independent check of another fix, by reading.

**How they showed.** All three were found by reading, in a check of `visit_acknowledged_with_no_copy_left`, and have no script. Each would leave a segment with one copy
fewer than the ledger believes, until the next census. Each was reproduced by its test, and none on a cluster of real processes.

1. **A spare copy was released on the word of a silent node.** A cell's own node stays among a segment's holders while it is silent. If one of the copies that had been checked for a release
   was lost before the entry landed, the silent node was counted in its place. A release now names the disks that were checked, and only those count.
   The test is `a_spare_copy_goes_only_if_the_copies_that_were_checked_for_that_are_still_safe`.
2. **A node confirmed copies for any disk.** A node that had been given a dead node's address would answer for both, so its one copy could count twice when a commit was renewed.
   `confirm` now names the disk, as every write does. The test is `a_node_confirms_no_copy_for_another_disk`.
3. **A renewed copy could be older than its commit.** A gateway that was behind the one which had routed a visit wrote the copy in its own, earlier epoch. A sweep could then take it while the commit
   could still land. It is now written in the epoch at which the commit was found void. The test is `a_copy_that_is_made_again_outlasts_every_sweep_that_its_commit_does`.

Each test was seen to fail with its fix taken out.

**The cost.** A release names three more holders, which is six to nine bytes, and `confirm` is 17 bytes longer. Releases of format 9 keep their effect.

**Independent check.** Every entry that names copies was read beside the sweep, for late, repeated and reordered entries, and no fault was found.
Two loads of 240 parts each were sent to ten nodes, while a rack and one more node were wiped or rolled back 15 times. Their parts were merged meanwhile, and seven commits were renewed.
Searches and matches then gave just what an embedded store gave for the same rows, and did so again after one load had been retracted and had expired. The three tests were not run again without their fixes.
