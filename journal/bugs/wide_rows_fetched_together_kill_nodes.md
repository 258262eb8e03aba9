# Wide rows that were fetched together killed nodes

**Found by** an independent tester of the cluster's core.

**How it showed.** The script was `wide_rows_fetched_together_kill_nodes`. A catalog had 12,000 alerts with a cutout of 50 KB each.
A match that was wider than the margin, and asked for the cutouts, gave 29 rows and took a node to 1.6 GiB. Eight at once took it past 4 GiB.

**Cause.** A node fetches the neighbouring cells' segments for such a match. It asked for up to 100,000 rows in one call, however wide they were.
Each request did so for itself, and neither the asking node nor the answering one looked at its memory.

**Fix.** The node that answers puts at most 8 MiB of a query's columns in one call (`cluster/src/node/mod.rs`). The other segments are fetched one by one,
as they always were when that call failed, and requests share those fetches. A node has at most eight fetches under way for all its queries together (`node/fetch.rs`).
Both nodes refuse a query's fetch as an overload when they are far into a shortage of memory, as they already refused to make a piece.

**Tests.** `one_call_gives_a_query_only_so_many_bytes_however_few_the_rows`, in `node/fetch.rs`, and `a_node_fetches_for_only_a_few_queries_at_once`, in `cluster/tests/mishaps/cut_links.rs`.
The two refusals have no test of their own.

**Cost.** A wide match of wide rows makes more calls, and a query's fetch may wait for a turn. Receipts take no turns. The protocol is unchanged.

**Independent check.** Up to 24 wide matches at once, from eight users, were right beside large batches, paused nodes and a slow link. Nodes peaked at 724 MiB, against 1,905 before the fix.
