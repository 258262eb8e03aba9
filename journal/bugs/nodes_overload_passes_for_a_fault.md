# A query that met a busy node was given up after 3 s, as if its data were unreachable

**Found by** reading the code.

**How it showed.** A node whose queue is full refuses work as `overloaded:`, and a client that hears that word backs off and tries again until its timeout. But the gateway put
"the sky at keys ... is unreachable" in front of the node's words. So the client took the refusal for a fault, and gave up after 3 s. A TAP job failed where it should have gone on waiting.
It was shown by its test, and not on a cluster of real processes.

**Cause.** An overload is known by how its message begins, and `Error::within` put its context in front of that mark.

**Fix.** `Error::within` now puts the context after the mark (`crates/error/src/lib.rs`). That also holds for a batch whose nodes are too busy to store it, and for a back-up.

**Test.** `a_query_that_finds_a_nodes_queue_full_is_refused_as_overloaded`, in `cluster/tests/mishaps/cut_links.rs`.

**Cost.** None.

**Independent check.** A tester showed the bug on real processes, with 900 matches at once on three nodes, a timeout of 25 s, and the gateways' limits raised so that the nodes' queues filled. The build before the fix gave up 263 of them as unreachable, 156 within 5 s. With the fix none was given up in less than 20 s, and every refusal began with `overloaded:`. The 32 answers that came in time were right, and so was the next one after the flood. Batches and back-ups that meet a busy node were not tried.
