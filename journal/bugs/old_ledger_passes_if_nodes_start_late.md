# An old copy of the ledger was believed if a gateway started before the nodes

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `old_ledger_passes_if_nodes_start_late.py` put all five members back, and started the nodes 25 seconds after the gateway. A search gave 10 rows of 20.

**The cause.** A roll that nobody answered counted as having asked. The steward's beats then carried the ledger past the position that the nodes remembered.

**The fix.** A gateway that is new, or was out of touch, appends nothing until half the nodes have answered in each of half the racks (`roster/witnesses.rs`).

**The test.** `tests/cluster/test_old_ledger.py`.

**The cost.** With more than half the racks down, such a gateway refuses drops, drains and repairs too, until their nodes are started, if only on empty folders. A rack and a machine down do not cause that.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. It takes any error for a pass, and its search timed out. Given 15 seconds, the search said "the ledger ends at position 35, but a node has seen 59". The test fails on commit 5aa71dc. Reading found no other way round the fix.
