# A node that only the steward could not reach freed nothing

**Found by** an independent tester of healing.

**How it showed.** Other gateways went on storing batches on the node, and none of its garbage was ever deleted.

**Cause.** Only the steward sent sweeps.

**Fix.** A node's greeting says how far its last sweep went. Any gateway sweeps a node that is more than twice `--collect-after` behind the fence. A sweep never depended on the office, only on a recent state.
Moving the office was the other choice. It fails if each gateway is cut from a different node.

**Test.** `a_node_that_the_stewards_sweeps_do_not_reach_is_swept_by_another_gateway` in `crates/cluster/tests/mishaps/ailing.rs` failed before the fix.

**Cost.** A greeting has one more field. Several gateways may list all segments for the same node at about the same time.

**Independent check.** With the steward cut from two nodes, a slow disk and a paused gateway, the cut nodes kept freeing space and nothing that was needed was lost.
