# A node confirmed copies for its dead twin

**Found by** a developer, by reasoning, as what [an earlier fix](image_gives_nodes_one_disk_id.md) had left. Another then showed it on 5727d02d.

**How it showed.** Two nodes had one disk id, as those do that an old build made from one image. One died, and the other was moved to its address. A batch was then acknowledged with copies on only two machines.

**Cause.** A call that stores, confirms or sweeps said which disk it was for by that id alone.

**Fix.** Such calls mix the node's name into the id (`disk_in_calls` in `ledger/src/members.rs`). To give twins new ids was rejected: the ledger would take each for an empty disk, and all their copies would cease to count at once.

**Test.** `tests/cluster/test_twin_disks.py`, which fails on 5727d02d. It makes the twins by renaming a label.

**Cost.** A hash of a node's name at each end of such a call. Nothing that is stored changes.
