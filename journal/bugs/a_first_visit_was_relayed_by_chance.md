# A test's first visit was relayed on a busy machine, where the test expects it to go directly

**Found by** a run of the Rust tests on a busy machine. There is no script.

**How it showed.** `a_visit_gets_round_a_stuck_disk_though_its_order_has_no_spare`, in `crates/fuzz/tests/hostile/senders.rs`, failed once at its first assertion, before any disk was jammed.
Eight other tests of that binary then failed too, because they count the panics of the whole process. The visit itself succeeded, so no promise was broken.

**Cause.** The fault was the test's. It opened the sender's links to the nodes, but not those between the nodes, so the first visit had to wait for their TLS handshakes, all on one thread.
On a starved machine those outlast the 400 ms for which a node waits for a silent one. The node then gives no voucher, and the visit is relayed, as [it should be](../../docs/operating/cluster.md#visits-go-straight-to-the-nodes).

That was seen by running this test and the one after it, which begins in the same way, in four processes on one core beside ten busy loops. They failed 45 times in 64,
always at that assertion, and always because the sender was told that "too few of an order's nodes answer".

**Fix.** Both tests first open the links between the nodes (`Racks::open_links`), and wait for that as long as it takes. No assertion, limit or workload has changed, and nor has the product.
Starved in the same way, they then passed 64 times in 64.

**What remains.** These two tests are about what a sender does within the product's own time limits. So a machine that stands still for seconds in the middle of one can still fail it.

**Independent check.** Someone who did not write this change compared the two tests with their earlier form, by reading, and found them as strict about stuck disks.
Every assertion, visit and jammed disk is the same. Opening a link touches no disk and leaves no mark on a node's opinion of its peers. A node already kept one link for each address, so sharing those with the test changes nothing that it does.
One thing is no longer checked: that the very first visit goes directly while the links between nodes are still being opened. That depends on the machine's speed, and is not promised.
