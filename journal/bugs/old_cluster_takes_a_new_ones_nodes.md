# An old cluster that still ran claimed a new one's nodes

**Found by** a developer, while mending [a narrower bug](old_gateway_claims_new_nodes.md). An independent tester of healing showed it.

**How it showed.** A new cluster was founded with the old secrets, and its nodes started on empty folders at the old addresses. The old gateway labelled those folders. Each node then refused the new cluster, even after the old one had been stopped.

**Cause.** To a cluster whose ledger still served, any empty node at one of its addresses was a replaced disk.

**Fix.** A cluster claims an empty disk by itself only if one of its own disks answers afterwards, or if that node is yet to join a cluster with no data (`cluster/src/roster/claims.rs`).
With none of its disks it has nothing to refill a replacement from, so waiting for a person's `join` delays no repair.

We did not let a new cluster take over a labelled disk that has no rows. The old cluster could store a batch there first, and a mistyped `--nodes` would take a live cluster's newest node.

**Test.** The last two tests of `tests/cluster/test_old_gateway.py`.

**Cost.** One more greeting of each node for each empty disk. If every disk of a cluster is replaced at once, one `skyweave join` is needed, which `health` asks for.

**What cannot be told.** If the old ledger, an old gateway and an old node all still run, the old cluster sees just what it would see if its other disks had been replaced. Only new secrets keep the two apart then.

**Independent check.** A tester restarted the old gateway beside the new empty nodes and later emptied one of the new cluster's disks, with an old cluster that had data and one that had none. The old cluster labelled no disk, and the new one became healthy with all its rows.
