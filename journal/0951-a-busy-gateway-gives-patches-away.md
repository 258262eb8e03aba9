# A busy gateway gives patches away

[A later design](1020-a-busy-gateway-turns-new-patches-away.md) has replaced this one.

## The problem

Senders deal patches of sky to gateways by a fixed lattice, and a visit waits for its fullest gateway. On real machines, processors differ by up to two times, and a host sometimes takes most of a core away.

- With 30 gateways and 5,000 batches a second, several gateways were 100% busy while others were 58%.
- On 47 machines at 1,200 a second, the median batch took about 80 ms throughout. But from second 4 to second 7, some batches of every visit were slow in every phase, as on one starved gateway. Those seconds set the p99 of 733 ms.

A sender already leaves a gateway that is several times slower than another. But each decides alone, after a wait, and that scatters a patch among small groups.

## The options

| option | result |
|---|---|
| Each sender weighs gateways by the waits that it has seen | Not built. A detector meets each of 30 gateways about every 8 s, so no two senders would agree |
| A weight that each gateway measures once, as it starts | Not built. Every sender would first have to ask every gateway, and it misses a host that is busy for three seconds |
| Weights in the ledger | Not built. Gateways do not know what senders call them. A gateway also has only about four patches at a time, so a share of the sky says little about its load |
| **The busy gateway names a patch, and tells all its senders where to go** | Chosen |

Each receipt says how busy its gateway is, and each batch names the least busy gateway that its sender has heard from in the last two seconds.
A gateway that is 70% busy, and 25 points busier than that one, adopts it for the batch's patch and repeats this in the patch's other receipts. So one party decides, and no more calls are made.

It never gives away its only patch, which would fill the next gateway too. One user's word moves only that user's patches. If all gateways are full, nothing moves.

## The figures

**The gain is shown in a model, and only once in the product.** Five local gateways took 1,100 batches a second for 16 s. Four had half a core each, and one had a quarter.
One build played each seed without moves and then with them, on a busy machine. Every answer was right.

| seed | a visit's p50 and p99 without moves, ms | with moves | batches that the slow gateway stored |
|---|---|---|---|
| 971 | 1,960 and 9,904 | 184 and 753 | 1,202 and 1,240 |
| 972 | 260 and 991 | 292 and 1,331 | 2,123 and 1,633 |

In the first run it was the senders who left the slow gateway, each by itself. Three earlier pairs, of two different builds on a still busier machine, all had the worse p99 with moves.

On 100 real machines, a build with moves and several other changes answered all of 5,000 batches a second, where 3,465 had got through. Its gateways were 67% busy at the median and 96% at most. No run there had moves turned off.

The model has the benchmark's detectors, fields and visits for 30 s. Each gateway is one queue, and is 1 to 2 times as slow as the best. A batch costs 1.1 to 1.6 ms, and a group as much as six batches, or three in a queue.
A move takes effect once its receipts have come. It leaves out the ledger, the nodes, senders who leave by themselves, the fetch of a moved patch's log segments, and the turns that two gateways take at its objects while both have batches of it. These are the p99 of visits in ms, as the mean of six seeds.

| | 12 gateways at 1,200, one starved for 6 s | 30 at 5,000 | the same with batches a quarter dearer |
|---|--:|--:|--:|
| no moves | 1,106 | 1,141 | 2,887 |
| a patch every 400 ms, from 70% | 548 | 620 | 1,562 |
| **every 200 ms, from 70%** | 543 | 459 | 1,330 |
| every 200 ms, from 60% | 600 | 567 | 1,141 |
| every 200 ms, from 90% | 691 | 751 | 1,442 |

A lower threshold moves patches for nothing, and senders then crowd onto the same idle gateway.

## The size of a patch

In a simpler form of the model, patches 0.65 degrees wide in place of 0.92 cut the p99 of 30 gateways from 1,060 to 374 ms. But a visit then makes 27 groups where it made 18, and real machines had shown the ledger's leader to be full.
Patches of 1.3 degrees made 11 groups, and doubled the p99. So the size stays.

A batch is now placed by the middle of its rows, and not by the first. A detector on a patch's edge used to change gateways from visit to visit, and both then had to search each other's log segments.

## What it does not do

A patch's first visit always goes where the lattice says. A telescope that never comes back to a field gains nothing.

Senders still leave a gateway by themselves when a batch is very late. In the run on 100 machines that made 9% more attempts, and half of the slowest hundredth's wait was outside the gateway that answered.
