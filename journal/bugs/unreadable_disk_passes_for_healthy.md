# A disk that gave nothing back was filled again and again, and passed for healthy

**Found by** an independent tester of healing.

**How it showed.** Every read on one node failed. After each scrub the steward copied everything to the same disk, and `health --check` passed. A rack and a machine then took the last copies.

**Cause.** A new pack counted as sound without having been read, whatever the disk had done before.

**Fix.** After a disk's first failure, each new pack is read back from the device before it counts, and those that were taken on trust are scrubbed at once (`store/src/distrust.rs`).
If reading back fails, so does the write. The steward and the gateways then turn to stand-ins, as they already did for a disk that refuses writes, so no plan had to change.
`health` names the disk until a pack has been read back. The node tries one after each pass of its scrub.

**Test.** `test_the_copies_of_a_disk_that_gives_nothing_back_go_to_other_nodes`, in `tests/cluster/test_faulty_disks.py`.

**Cost.** On a node that has found any damage, each write includes a read until the node is restarted. That is on a visit's path. A disk that has never failed pays nothing.

**Independent check.** A tester restarted a node after its disk had been named, once with failing reads and once with garbled writes. The disk was named again within two seconds, and health failed for the 75 seconds that it was watched.
