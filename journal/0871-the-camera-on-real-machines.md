# The camera on real machines: two routes, and what binds next

[The last entry](0870-rows-straight-to-the-nodes.md) has the question and the prediction: does sending a camera's wide rows straight to the nodes shorten its waits, or raise the rate that holds?
These runs also show how the new admission, flush and matching do on a real network.

## The run

There were 47 machines of one core and three senders of 8, with TLS, a least round trip of 2 ms, and a network that is a tunnel on the same core. It took 39 core-hours.
Each line is one run of 30 s on a new cluster, at full density, with full receipts and the readers. A batch failed if it had no answer within 20 s.

**The new builds are not release builds.** They had `opt-level` 2, overflow checks and incremental compilation, so they can be compared with each other, and only roughly with the release.
Both routes are one binary, made from `60d73d73` and the last entry's patch. "Later" is `d96b9a69`. Neither has the end of the senders' pings, the new merging, or logs that are placed by patch.

| nodes, gateways | offered a second | seed | build | answered a second | failed | a visit's p50 and p99, s | a batch's p50, ms | ms a batch: gateways, nodes | gateways' kB |
|---|--:|--:|---|--:|--:|---|--:|---|--:|
| 30, 12 | 600 | 8704 | release 0.5 | 599 | none | 0.33, **1.3** | 221 | 4.7, 5.3 | 43 |
| | | | through gateways | 599 | none | 0.36, **2.2** | 153 | 6.6, 5.4 | 40 |
| | | | straight | 590 | none | 0.25, **2.7** | 137 | 6.3, 6.9 | 20 |
| 30, 12 | 1,200 | 8701 | release 0.5 | 489 | 39% | infinite | 15,639 | 7.6, 13.6 | 46 |
| | | | later, through gateways | 888 | 4% | 19.6, infinite | 2,465 | 6.6, 5.7 | 47 |
| | | | straight | 913 | 0.4% | 12.3, infinite | 597 | 5.9, 7.0 | 17 |
| 30, 12 | 2,400 | 8702 | through gateways | 1,096 | 28% | infinite | 11,326 | 5.5, 4.9 | 52 |
| | | | straight | 957 | 34% | infinite | 12,997 | 6.0, 7.0 | 21 |
| 18, 24 | 1,200 | 8701 | later, through gateways | 1,103 | none | 4.0, **12.6** | 293 | 9.1, 4.7 | 41 |
| | | 8703 | through gateways | 1,052 | 13 batches | 7.7, infinite | 447 | 9.4, 5.5 | 46 |
| | | | straight | 1,097 | none | 2.6, **13.4** | 282 | 8.3, 5.8 | 20 |

No answer was wrong. In the straight run at 2,400 most could not be checked, because the senders were stopped before they had read back the batches that were in doubt.
Three other runs left no whole record through mistakes in their schedule: two through gateways at 1,200, and one without readers. A fourth was only profiled.

## The choice

**Rows stay with the gateways.** The straight route halves a gateway's bytes, but changes its processor time by between 12% less and 8% more, and costs the nodes 0.3 to 2.1 ms more. The rate that holds is the same within 13%, in either direction.
Its typical visit was quicker in every pair that kept up, and its p99 was not. The bar, set beforehand, was a quarter off the p99 or half as much load again. Single runs are noisy, but none came near that.
The prediction of 15 to 25% less in gateways was too high: the wide rows are not what fills them.

## What binds now

**The target of 500 ms at 1,200 a second is missed by far, and so is the rate.** But the collapse has changed its nature. The release's nodes fetch 380 rows for a batch and its goodput falls to 489. Now they fetch 9 to 22, and twice the load gives no less than the first.
The nodes are 70% idle, and **every gateway is full**. This is where a gateway's own time went at 1,200 a second, in 14,839 samples with their callers.

| work | share |
|---|--:|
| HTTP/2, TLS, sockets and tokens, for 4.6 calls a batch of which 3.0 were pings | about a third |
| following the ledger, of which 4% is testing whether objects were founded nearby | 16% |
| computing, of which 8% is matching the tail | 15% |
| planning the searches | 11% |
| checking and sorting batches | 6% |
| queries and upkeep, on the threads that give way | 7% |

1. **Senders pinged a slow gateway, which made it slower.** Each of 189 connections did so while its call waited. That has been mended since, and was not measured here again.
2. **More gateways still do harm.** A batch costs 6.6 ms on twelve and 9.1 on twenty-four. Each applies every entry, and groups shrink from 8 batches to 6, so there are more entries. The leader's machine was then 92% busy.
3. **A group costs about six batches, and groups have become smaller:** 7 at 600 a second, where the release had 13. That cut a batch's median wait by a third, and is probably why a healthy batch costs a gateway more than before, together with the slower build and the tail's matching.
   A backlog should make groups larger, and makes them only 8 to 11.

So the next steps are to let groups grow when gateways are busy, and to make an entry cheap for the gateways that did not write it. Then a slow gateway should get less of the sky: the fullest lost a fifth of its time to its host.

## A wrong guess

We expected the changes to the flush and the tail to be enough at 1,200, because on one machine it was the nodes that filled. They moved work onto the gateways, which real machines had already shown to be the narrower place.
