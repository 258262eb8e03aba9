# Large saves timed out while some nodes could reach the gateways, but not the other nodes

**Found by** the independent audit.

**How it showed.** In a rough night of the audit, a rack and one more machine were cut off from the other nodes only. Ingests and queries went on, but nine large saves timed out at 60 s.
That broke P60 of [the promises](../../tests/promises.md). The night is `python -m tests.audit.rough links --seed 716 --only "each node" "losing their calls"`.

**The cause.** A piece of a saved result stays on the node that made it, and two others fetch it from there. If they could not, one stand-in after another was asked to, each for seconds and in vain.
The maker still answered the gateway, so the piece was not made elsewhere either.

**The fix** is in `crates/cluster/src/gateway/read/piece_copies.rs`. If a node cannot fetch a piece that the gateway can read, the gateway carries it there. It then carries the other pieces of that save
that are to leave or reach either node, without waiting for them to fail too.

**The test** is `the_gateway_carries_the_pieces_of_a_save_that_nodes_cannot_fetch`, in `crates/cluster/tests/mishaps/cut_links.rs`. It was seen to fail without the fix.

**The cost.** Under such a fault, each save first waits some seconds for a fetch to fail, and much of it then passes through one gateway. `skyweave_pieces_carried_total` counts those pieces.

**Independent check.** It was only read. A carried piece counts only once its taker has staged it, on the same disk and in the same epoch as a fetched one. It was not tried with a maker that fails while a piece is being carried.

**Independent check.** The two cuts that had shown it were played once more, with a new seed, on a build that had the fix. No patient call failed. The code was not read.

**Independent check.** In a third, no node could call another, and 300,000 rows with dictionaries, lists, structures and nulls were saved 18 times. During each save two nodes were killed or paused at a random moment.
Every save had exactly the rows of its query, also with a rack and a node down afterwards. The gateways carried 752 pieces in twelve of those saves. But [saves could wait for one another](saves_queue_behind_fetches_that_must_fail.md).
