# Where a night's processor time goes

The waits are met, so the next aim was fewer processor seconds for a million detections.

A profile of a node through a night of full-size visits, on 40 machines, has no hot spot. A third is the kernel's. The largest item
of ours is checksums, at 5%, then copying at 4% and the join at about 7%. The node used 2% of its core.

At so low a use, what a node does anyway counts. Its scrub read 8 MB/s, which on 375 nodes is 108 GB in a night that stores about 6.
So I had it read 1 MB/s while visits kept coming, in commit `2cadb9c`.

| 30 nodes, old and new in turn | processor s a million | p99 ms |
|---|---|---|
| three nights of 100 visits, each just after a restart: 8 MB/s | 4.9, 5.4, 4.9 | 160, 162, 211 |
| 1 MB/s | 4.8, 4.8, 4.5 | 186, 198, 252 |
| six nights of 200, on warm links: 8 MB/s | 3.0 to 5.0, median 3.3 | 122 |
| 1 MB/s | 3.4 to 3.8, median 3.6 | 133 |

I took the first two rows for a gain of 7%. The better trial shows none, nor did 400 machines, and the waits were if anything longer.
**It is taken out again.** The 400 machines' figures for `e035480` were measured with it.

What is left is the price of a call and a sync for each of a visit's many orders, and the queries. Only fewer, larger orders would lower it, and
[keeping neighbours together](0033-pods-and-siblings.md) lost on the waits.

## The ledger's limit

Offered 600 tiny visits a second through five gateways, 40 machines fell seconds behind. The gateways and the ledger's leader were each 70% busy, the
leader with 1.0 to 1.5 ms for a commit. One entry for several visits would help only a gateway that has several at once, and is not built.
