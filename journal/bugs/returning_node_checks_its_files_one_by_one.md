# On a slow disk, a node that came back kept the cluster unhealthy for many minutes

**Found by** CI, which refused a submission for it. The same commit had passed a rehearsal on a machine with a quicker disk.

**How it showed.** The starved night "five racks" waited 120 s in vain for health after a rack was rolled back. Every node had warned of a slow disk for two minutes.
The test did not say what health lacked. U5 and C13 of the earlier lists, and some of [the slow healing on a crowded machine](crowded_machine_heals_too_slowly.md), probably had this cause too.

**Cause.** The cluster is not healthy until a returning node has read the files that it found. That was left to the ordinary scrub, which had three faults:

- It read one file at a time, with three requests for each. So its time was the count of files, times three, times the wait in the disk's queue.
- It went through all files in the order of their names, those written since the start included. Under load, those came as quickly as it read.
- It began by syncing the whole file system, and so waited for all that other programs had written. Nothing could kill it meanwhile.

**What was tried.** I first suspected the new rules for slow nodes and leaders, and then the sync alone. A disk limited to 30 MB a second showed the stall of that sync, but healed within a minute.
A delay added to each sync and each direct read gave CI's very message. `health` then showed that repair had long finished, and that only the two nodes' unchecked bytes were left.

**Fix.** Unchecked files go first, 32 at a time, within the same 200 MB a second. Each is synced by itself before it counts as checked, or before another copy is let go for it. Nothing syncs the file system any more.

| delay of each request | the roll-back and its healing, before | after |
|---|---|---|
| 100 ms | not healed in five minutes | 14 s |
| 300 ms | not healed in five minutes | 37 s |

With a delay of a second, [repair was the next limit](slow_syncs_shrink_repairs.md). Reading a small file in one request would save more, but one bad sector would then cost all its segments.

**Test.** `a_returning_node_checks_its_old_files_together_and_before_its_new_ones`, in `crates/cluster/src/node/scrubbing.rs`. The night's limits, load and seed are unchanged.
A night that waits in vain now prints what `health` said.

**Cost.** One sync for each file that a node finds at its start, and 32 requests in the disk's queue until they are checked.

**Independent check.** A tester found two faults in the first form of this fix, which synced each file after reading it. A node whose syncs failed read its whole disk again and again, and every `health` of an embedded store synced each file in turn.
A file is now synced first and only once, and an embedded store's scrub syncs nothing. `a_found_pack_is_synced_only_once_and_is_not_read_while_that_fails` shows the first of these.
