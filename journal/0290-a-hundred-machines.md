# The rebuilt engine on 100 machines

## The question, written before the run

The ledger, the write path and the stored format have all been rebuilt, and have only run as processes on one machine. That leaves four questions which one machine cannot answer.

1. Does the benchmark's night meet its p99 of 250 ms on the whole sky? One machine holds a hundredth of the 2.7 billion rows, all of them in memory. A real node reads most of its rows from disk the first time, and now has to decompress them on its only core.
2. On one machine, two nights of three [stalled in storing and copying](0123-the-loads-at-full-length.md). Was that the one disk that twenty servers shared, or is it in the engine?
3. What binds the camera when each server has one core and pays for its network with it?
4. What does the loss of a rack with a gateway and the ledger's leader cost, with the new ledger and real round trips?

The sky needs about 90 disks of 8 GiB, so no smaller cluster answers the first.

**The prediction.** The median falls from 80 to about 45 ms, because the ledger is cheaper. The p99 stays between 300 and 500 ms, because the bulge's visits cost nodes as much as before.
Five gateways cannot carry 1,200 batches a second at 3.8 ms each, so the camera fills them at about 600 while the nodes are idle.

## The first run

This was commit `8c88c29c`, on 90 nodes, 5 gateways and 5 members of the ledger, with four senders of 8 cores. It took 57 core-hours.
The sky loaded in 158 s, and left 4.3 GiB on a node, where the release left 6.5 GB.

### The night

| night | | p50 ms | p99 ms | max ms | the bulge's p50 |
|--:|---|--:|--:|--:|--:|
| 0 | straight after the load | 65 | 921 | 1,401 | 590 |
| 1, 2 | | 61, 47 | 549, 428 | 696, 542 | 310, 253 |
| 3, 4, 5 | after three earlier nights | 48, 52, 50 | 469, 554, 518 | 649, 868, 790 | 272, 288, 293 |
| 7, 9 | with a profiler running | 53, 53 | 464, 461 | 632, 690 | 233, 265 |
| 8 | the same, with no astronomers | 52 | 432 | 611 | 257 |
| 10 | a rack with a gateway and the leader fell silent at the peak | 60 | 714 | 1,132 | 365 |

No visit failed, and every answer was right. The median fell as predicted, and the p99 was at the bad end of the prediction. Night 6 was not played, because I gave its senders too little time to prepare it.
No night stalled for seconds, so those stalls on one machine were probably its shared disk.

**The p99 is the run through the bulge, and nothing else.** I guessed at its cause three times.

1. *Cold reads.* Nodes read tens of megabytes a second during the run. But I sampled every thread's state twenty times a second, and a visit's thread was waiting for a page in only 2.4% of the samples.
2. *The astronomers.* They take 30% of each core at the peak. But a night without them had nearly the same p99, so their low priority works.
3. *The join.* Its functions are a fifth of what visits cost a node.

The real cause has no peak in a profile. During the run, visits alone keep the mean node 65% busy, and the slowest machines 95%. Each visit waits for every node, so it waits in the queue of the slowest.
A bulge visit costs each machine about 21 ms for some 7,000 rows, copies included. Half of that is in the kernel and the network's tunnel, and most of the rest is spread over allocating, decoding orders and Arrow headers, HTTP/2 and files.
The senders also repeated about 750 calls a night on another node, which added to the load.

### The camera, with only ids in its receipts

One machine sent it, for 60 s each time.

| gateways | batches a second | light curves and queries | a visit's p50 and p99 | |
|--:|--:|---|--:|---|
| 5 | 600 | yes | 10 s, 31 s | 29% of the light curves timed out |
| 5 | 1,200 | yes | | the benchmark ran out of threads |
| 35 | 600 | yes | 360 ms, 1.1 s | |
| 35 | 1,200 | no | 680 ms, 4.2 s | |

Five gateways were full while the median node was 7% busy, as predicted. What I had not predicted is that a gateway's process gets only about 55% of its core. The tunnel and the hypervisor take the rest, for its messages.
Thirty more gateways shared cores with nodes. Then no role was full on average, but the node that held the newest log segments sent 30 MB a second, because every other node fetched them whole.

### The saved join took 61 s

The release takes 10. The nodes were nearly idle, and one gateway sent 50 MB a second throughout, which is about a third of the table's copies. A gateway only does that [when nodes cannot reach each other](bugs/saves_fail_when_nodes_cannot_reach_each_other.md).

The join came 17 s after the partition had healed. A node that remembers another as silent gives it 200 ms to answer a ping, which then needs a new connection, just as the join fills every core. That is the likely cause of the first failed fetches; the logs do not record them.
The fault is in what followed: one failed fetch sent both nodes' pieces through the gateway for the rest of the save. Now they are tried again after half a second, and four times later after each further failure.

### Counts

The galactic centre's 455 million pairs were counted in 0.53 s on an idle cluster. During a night the slowest counts took 3.6 to 7.6 s, because the astronomers ask about the bulge just when the telescope fills the nodes with it.
So a count has to be several times cheaper. I tried a flat grid of strips for every dense join (branch `grid-for-pairs`). It made counts at 2" in the bulge 4.4 times quicker, gained about a tenth where pairs are listed, and was twice as slow in sparse fields.
I had predicted twenty times for counts. Laying out the grid costs about 14 ns for each searched row, where I had guessed 5.

## The question for a second run, written before it

Since the first run, [calls between servers are cheaper](0240-plain-frames-between-servers.md), [an order goes to its quickest node](0244-choosing-an-order-s-first-node.md), nodes do the flush and fetch only the rows that they need, and [a gateway sends a group once](0211-what-a-small-batch-costs-a-gateway.md).
Each was aimed at a cost that only separate machines have: the price of a message, machines of unequal speed, and one node's link. Did they move the night's p99, does the camera now hold with its full receipts, and is the saved join back near 10 s after a partition?

**The prediction.** The night's p99 falls to about 350 ms. The camera holds 1,200 batches a second on 35 gateways with ids alone, at a p99 near 1 s, and has a p99 of several seconds with full receipts and object ids.

## The second run

This was commit `9183c3ca`, on other machines of the same kind and another sky. It took 37 core-hours. All the changes were played together, so it does not say what each gained alone.

| night | | p50 ms | p99 ms | max ms | the bulge's p50 | a field's p99, s |
|--:|---|--:|--:|--:|--:|--:|
| 0 | straight after the load | 60 | 414 | 2,303 | 294 | 5.0 |
| 1, 2 | | 59, 51 | 449, 518 | 741, 654 | 268, 273 | 2.3, 2.0 |
| 3, 4, 5 | after three earlier nights | 47, 52, 49 | 381, 352, 366 | 510, 597, 522 | 255, 211, 213 | 3.0, 1.9, 2.4 |
| 6 | a rack fell silent at the peak | 60 | 552 | 836 | 303 | 3.7 |

Every answer was right, and the night came out as predicted. Senders still repeat 600 to 700 calls a night on another node. The cure is still fewer calls, segments and files for each bulge visit, and a log in place of small files has not been built.

The saved join took 8.1 s, 15 s after the partition had healed. I did not count the pieces that the gateway carried, and this partition was half as long, so the run does not prove that the fix was what helped.

### The camera collapsed, and I had predicted that it would hold

| 35 gateways, 1,200 batches a second | answered a second | batches in a group | a batch's calls to nodes | its ms on nodes | its ms on gateways |
|---|--:|--:|--:|--:|--:|
| first run: ids only, one sender, no readers | 1,193 | 11.3 | 2.2 | 4.6 | 5.2 |
| ids only, four senders, with light curves and queries | 239 | 3.9 | 78 | 55 | 28 |
| full receipts and object ids, likewise | 348 | 2.8 | 23 | 27 | 20 |

The loads are not the same, and the last began just as the one before had ended. But **this is probably a regression**, which ten nodes on one machine do not show: there the same build [answers all 1,200 a second](0292-the-loads-on-a-quiet-machine.md).
The mean node and the five gateways with machines of their own were only about half busy. One node grew to 3,178 MiB, which is over the limit of 3 GiB.

I have no profile of it, so the cause is a guess. Three changes each multiply the calls, and each was measured with few servers.

1. [Patches are now dealt evenly to all gateways](0211-what-a-small-batch-costs-a-gateway.md). I asked for that, to relieve the fullest gateway. It made the groups a third of the size, so there are three times as many log segments.
2. Each node fetches its own excerpt of each of those, from its holder, for a match with the catalog's own rows.
3. Every replica fetches them again for a flush.

Once the flush falls behind, each match names more log segments, which slows the flush further. The next step is to play 90 nodes and 35 gateways as pinned processes on one machine, and count the calls for a batch as the tail grows.
