# One node that kept restarting could stop a bulk load or a restore

**Found by** reading the code.

**How it showed.** When a node restarts, the copies that it has staged no longer count, and the gateway renews them before it commits. If the same node restarted during each of three renewals,
the batch was refused as `Unavailable`, though other nodes could have taken its copies. Nothing was lost, but a large batch had to be sent again, to the same node.
It was shown by its test, and not on a cluster of real processes.

**Cause.** A renewal asks the cell's own nodes first, unless they are silent. A node that restarts quickly is hardly ever silent, so it was chosen every time.

**Fix.** The first renewal is as it was, for a node that has restarted once need only check its copies. A node that is doubted again during a renewal is asked last in the following ones,
so a stand-in takes its copies (`cluster/src/gateway/commit.rs`).

**Test.** `a_node_that_keeps_restarting_does_not_stop_a_load`, in `cluster/tests/mishaps/loads.rs`.

**Cost.** Those copies are made on a stand-in, and moved back later. A cluster that has no node to spare still refuses the batch after three renewals.

**Independent check.** A tester sent 143 batches of 20,000 rows through a gateway to seven nodes, with a slow link to the ledger, while one or two nodes restarted once to three times a second, at times on empty disks. There were 61 renewals, and no batch was refused. After each of five rounds a rack and one more node were wiped, and every row was still there. The build before the fix refused none either, so this shows that the fix did no harm, and not that it was needed.
