# A camera's visits wait behind one slow disk

**Found by** [a trial of the camera under faults](../0412-the-camera-under-faults.md). An independent tester of healing wrote the script.

**How it showed.** Visits of about a megabyte come once a second. With one node whose syncs take 4 s, some wait for over 2 s, though other nodes are idle.

**Cause.** `Patience::storing` in `protocol/src/peer.rs` gives a holder two more seconds for each megabyte, once in the relay and once more when the gateway sends to each holder. That recurs whenever the node is no longer avoided.

**Fix.** Those two seconds were meant for bulk loads. A gateway now learns the usual size of its groups as well as their usual time, and allows five times the usual time for each megabyte (`write/relaying.rs`). It never allows more than before.
In the tester's scene, no visit of 50 waited over 2 s, and the longest took 0.9 s. The whole camera at its full rate was not played again.

**Test.** `a_large_group_soon_leaves_a_slow_holder_if_such_groups_are_usually_quick` in `crates/cluster/tests/mishaps/groups.rs`.

**Cost.** When all the nodes stall at once, a large group goes to stand-ins sooner, as a small one already did.

**Independent check.** An independent tester sent visits three times as large, beside a holder whose syncs took 2.5 s and then beside one whose syncs were stuck. In neither run of 50 visits did one wait over 1.2 s.
