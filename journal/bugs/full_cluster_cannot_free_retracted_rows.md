# A full cluster never got back the space of retracted rows

**Found by** an independent tester.

**How it showed.** A cluster's disks filled. Three quarters of a survey's visits were retracted and expired, but nothing was freed, and batches stayed refused.

**Cause.** Those visits had been merged with others, so their segments had to be rewritten. The steward gave no rewrite to a node with under 64 MiB free, and the node kept its reserve from rewrites as it did from batches.
A withdrawal's tombstones and a flush were refused in the same way. An embedded store rewrote such segments only when it was next opened alone.

**Fix.** [Each step that frees room has its part of the reserve](../1170-room-to-free-room.md). A retention's segments on a full node are rewritten however few of their versions have gone.
While a node is full, a withdrawal is not refused because its catalog is behind with merging. An embedded store that refuses a batch rewrites and collects while it stays open.

**Tests.** `tests/cluster/test_full_disks.py`, `test_an_open_store_that_is_full_takes_batches_again_once_old_ones_have_expired` in `tests/embedded/test_disk.py`,
`full_nodes_rewrite_only_what_frees_room_and_no_more_than_their_reserves_hold` among the steward's plans, `a_tail_that_is_larger_than_the_reserve_of_full_disks_is_flushed_in_parts`, and those in `store/src/reserve.rs`.

**Cost.** A disk of under 2 GiB keeps a larger reserve, of up to 64 MiB. Each write changes one more atomic counter.
