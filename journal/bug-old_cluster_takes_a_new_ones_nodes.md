# An old cluster that still runs claims a new one's nodes

**This is open.** It has not been fixed yet.

**Found by** a developer, while mending [a narrower bug](bug-old_gateway_claims_new_nodes.md). An independent tester of healing showed it.

**How it shows.** A new cluster is founded with the old secrets, and its nodes start on empty folders at the old addresses. The old gateway labels those folders. Each node then refuses the new cluster, even after the old one has been stopped.

**Cause.** To a cluster whose ledger still serves, an empty node at one of its addresses looks like a replaced disk (`greet` in `cluster/src/roster/mod.rs`).

**Test.** [`old_cluster_takes_a_new_ones_nodes.py`](../tests/known_issues/old_cluster_takes_a_new_ones_nodes.py), which is expected to fail.
