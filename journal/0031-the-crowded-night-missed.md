# The crowded night, on quiet machines: a miss

[0025](0025-visits-first-and-fair-turns.md) ended just inside both aims: the visits' p99 at most 1.5 times a
quiet night's, and small queries within 2 s. That was 60 visits a night on a busy machine. Longer nights on
machines that did nothing else **meet neither aim**. Every checked answer was right, and no visit failed.

## One machine

Sixteen nodes and five gateways, each held to one of 32 virtual cores, on one disk. A night is 200 visits and
200 queries, all on a patch of the bulge at full density. The flood keeps 256 queries going.

| patch | | quiet p99, ms | crowded p99, ms | ratio | slowest small query, s |
|---|---|---|---|---|---|
| 0.7°, three nights on one cluster | `469513f` | 372, 303, 340 | 566, 519, 2,256 | 1.52, 1.71, 6.6 | 18, 25, 33 |
| 0.5°, a new sky each night | `7d577f1` | 319, 233, 266 | 444, 485, 288 | 1.39, 2.08, 1.08 | 5.3, 15, 5.5 |
| the same skies, in turn with those | with rests, `c1c0fdb` | 247, 240, 373 | 492, 717, 432 | 1.99, 2.99, 1.16 | 22, 23, 24 |

The slowest small queries are always matches of tonight's data. On the smaller patch, cones and uploads took
0.35 to 0.6 s at the median, and at worst 1.7 s in five nights of the six, and 3.6 s in the other.

This load is harsh: the ten queries a second that are meant for 400 machines and the whole sky fall on 16 nodes
and the densest place. The astronomers' own field matches took 0.8 to 18 s at the median, so each user had
several large queries waiting at all times.

## Thirty real machines

Twenty nodes, five gateways and five members of the ledger, of one core each, at `39db386`. The whole sky at
scale 0.05, which is as many rows for each node as at full size, and whole nights of 1,000 visits. The flood and
the join came from a machine of their own. These machines' speeds differ by up to two times.

| | visits' p50, ms | visits' p99, ms | slowest small query, s |
|---|---|---|---|
| visits alone | 25, 23, 25 | 95, 69, 72 | |
| with the astronomers (one night) | 24 | 89 | 0.2 |
| with the join and the flood too | 54, 50, 54 | 151, 156, 161 | 1.4, 1.7, 3.0 |

So the astronomers cost the visits little, and a flood doubles their wait, which stays under 250 ms.

The whole-sky join there, 25 million pairs, took 0.3 s to count and 1.5 to 1.9 s to save. A histogram of its
separations took 0.4 s and moved 2 MB, where the pairs are 600 MB. The busiest node's CPU time was 1.3 to 1.6
times the mean, against 1.1 on equal cores: nodes are given work by the clock on the wall, which there also runs
while their network uses the core.

Saves were made one after another while a rack lost power, and then every machine did. The one that the rack
interrupted took 5.3 s. With another rack's nodes and one more left off, all eight that had been acknowledged had the
right count and checksum, and the ninth, which was in doubt, was absent.

## What was tried

**Rests.** While visits come, a core stays idle after each turn of a long job, for as long again, and a saved
result's copies rest as a repair's do. The idea was that a machine with slack serves visits better than one that
is only polite. Visits were no faster, and field matches took 5.6 to 7.5 s at the median instead of 0.8 to 3.7.
It is commit `c1c0fdb`, and was removed.

**Giving the machines' network the core first**, by lowering our processes' share of it: 162 ms, as before.

## What the evidence points to

None of this is proven.

- **The gateways, not the nodes.** Under the flood, a real gateway had no idle time, and lost a quarter of its
  time to its host. A node was 39% idle. The phases that should not depend on queries all had a p99 near 45 ms,
  which looks like a whole machine being held to its quota, and no thread's priority helps with that. On one machine
  too, the nodes computed for queries for under half of the time. The rests were in the wrong place.
- **Nothing is fair about a gateway's core.** It shares places and memory, but a cone's bytes queue with the
  flood's. Pacing each user's bytes while visits come would address both this and the point above.
- **The disk.** The worst night's slowest visits spent over a second staging and half a second committing, while
  the join wrote 7 GB to the disk that all the processes share.
- **What counts as small.** A gateway goes by the number of cells, and the benchmark by the left rows. A small
  match of tonight's data covers many cells, and so waits for a place among its user's large queries. The plan's
  cost, which is known, would be a better measure.
