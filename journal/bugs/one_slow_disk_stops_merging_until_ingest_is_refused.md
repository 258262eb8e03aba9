# One slow disk stopped merging on all nodes

**Found by** an independent tester of healing.

**How it showed.** With one of ten nodes taking 4 s over each sync, unmerged segments piled up until batches were refused. With that node dead, the cluster kept up.

**Cause.** A round waited for its slowest node, and the one pace of all nodes was learned from that wait. It fell to four merges a round. Repair had the same mistake: lost copies waited for a slow node.

**Fix.** Each node has its own pace, and [stand-ins do the work of a slow one](../0551-a-slow-node-in-the-stewards-rounds.md) wherever there are enough of them.

**Test.** `merging_does_not_go_at_the_pace_of_the_slowest_node` and `lost_copies_do_not_wait_for_a_slow_node` in `crates/cluster/tests/mishaps/ailing.rs`. Before the fix they left 2,440 segments unmerged and 280 endangered, and now none.

**Cost.** A slow node still holds up one round a minute, in which it is tried again. What stand-ins make is later copied to it.

**Independent check.** Merging kept up beside a slow disk. With the steward also cut from two nodes it fell behind until the faults ended, as it does in 5727d02d.
