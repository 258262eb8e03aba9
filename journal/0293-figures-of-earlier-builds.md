# What earlier builds did on 10 to 400 machines

These figures stood in [the manual](../docs/concepts/performance.md) until the rebuilt engine had been measured on many machines.

## On 100 machines

These are of commit `9d90355`, on 100 machines of one core and 4 GiB in 10 racks, with a sky of 2.7 billion rows.
[The benchmark's night](../docs/concepts/benchmark.md) was played in 36 s, by senders of 4 cores, whose links were a large part of the slowest waits.
No later build has been measured on many machines.

| | target | measured | |
|---|---|---|---|
| a visit | p99 250 ms | p99 705, 534 and 643 ms; p50 77 to 101 ms | **missed** |
| the first night after a load or a restart | the same | p99 up to 2 s | **missed** |
| with a rack cut off | p99 500 ms | p99 873 ms, in a cut that missed the peak | **missed** |
| the same night in 9 s | p99 1 s | p99 4.5 s | **missed** |
| a count of a field | 2 s | 4.5 to 7.2 s | **missed** |
| optical with infrared, saved | 10 s | 10.4 s | **missed** |
| margin copies | 5% | 2.4% | met |
| the fullest node, over the mean | 1.25 | 1.07 | met |

## Earlier builds

The rest of this page is of earlier builds, most of which can no longer be made, and of the targets of their time.
They have not been run side by side with `9d90355` on many machines.

On 400 one-core machines that hold 2.7 billion rows, a night of 1,000 visits and 40 million detections is played in 36 s,
a thousand times faster than real. **99% of the visits are stored and matched within 191 ms,** while astronomers query.
If a rack dies or falls silent at the peak, that is 550 ms, and none fails.

[The benchmark](../docs/concepts/benchmark.md) says what is sent, how it is timed and how it is checked. Every night here was checked in full
against a second matcher, and nothing was wrong, except where it says that one was not checked.

## The targets

| | target | measured | |
|---|---|---|---|
| a visit | p99 250 ms, max 1 s | p99 170, 163, 191; max 208, 193, 244 | met |
| with a rack killed | p99 1 s, max 3 s, none failed | p99 384, max 760, none | met |
| with a rack cut off silently | the same | p99 550, max 1,001, none | met |
| a field's first rows | 0.5 s | 110 ms at worst, alone. In those three nights, counted first: 491 | met |
| a field of up to a million pairs | p99 2 s | 0.31, 0.30, 0.37 s | met |
| a larger field | 1 million pairs/s | 4.5 million at least | met |
| a count of any field | 2 s | 1.13 s at worst, and 0.73 alone, for up to 455 million pairs | met |
| optical with infrared, saved | 30 s | 9.4, 7.2, 7.3 s, for 673 million pairs | met |
| margin copies | 5% | 2.5% | met |
| the fullest node, over the mean | 1.25 | 1.14 | met |
| the busiest node in that join | 1.25 | **1.35, 1.30, 1.53** | **missed** |
| 1,000 machines | p99 500 ms | | not run |

The miss is in processor time, on machines where one and the same small program takes the slowest of thirty 1.3 to 1.6 times the mean.
[The journal](0039-sharing-a-join-by-time-spent.md) has what was tried, and what would close the gap. The third join came just after a partition.

These are of commit `e035480`, an earlier state of the code that [is no longer in the history](README.md). They have not been
measured again since, and the steward, the queries and the sender have all changed. Ten nights were played, and the table has the three that followed three earlier ones, and two with faults. The others:

- The first, on new links and straight after the load, had a p99 of **271 ms**. Three more had 164, 190 and 160.
- In three of those four, a field's first rows once or more took **0.5 to 0.7 s**, with its count. In nights with faults they took up to 1.0 s.
- A cut that came a second after the peak gave a p99 of 389 ms and a maximum of 688.
- A count took **2.9 s** when the rack was killed, and **6.1 s** in the first seconds after the cut had healed.

An earlier build, `15276e8`, on another sky and other machines, had p99s of 145, 136 and 151 ms. Its join took 5.6 s, and its busiest node 1.64.
The sections from [Fewer machines](#fewer-machines) on are of that build.

Each faulty rack held 37 nodes, two gateways and the ledger's leader. The cut took some seconds to reach every machine, and its
line is at the first visit that it slowed.

## The machines

Virtual machines of one core and 4 GiB, in ten racks: 375 nodes, 20 gateways and 5 members of the ledger. Four more, of 8 cores,
sent the load. TLS and tokens were on. Their processors differ by up to two times, and their network is a tunnel that uses the
same core: it moves about 60 MB/s, with a round trip of 3 ms.

The nights share one sky. Each draws its own fields, detections and queries, and deals out the same set of sizes. A sender opens
its links before a night begins, as one that had been running would have.

| | |
|---|---|
| loading 2.7 billion rows, from 75 of the nodes | 80 s |
| a million detections, without queries, in the earlier build | 7.8 CPU s and 117 MB of network, over all nodes and gateways |
| with the astronomers | 17 to 25 CPU s, and 144 to 157 MB. See [where that goes](0046-where-the-processor-goes.md) |
| peak memory | a node 1,338 MiB, of which all but about 330 is mapped files; a gateway 467 |

The saved join's number of pairs was checked over the whole sky. Its ids and separations were checked for 4.6 million pairs: around
both poles, along RA 0, in the 16 densest of the generator's tiles, and in 200 others at random.

## Where a visit's time goes

Milliseconds, in the first of the three nights. [The route](0035-the-visits-route.md) explains the steps.

| | sort | get orders | the sender's link | keys and store | match | copy | commit | other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the middle tenth | 2.1 | 7.5 | 7.6 | 3.8 | 2.7 | 7.0 | 14.4 | 4.5 |
| the slowest 1% | 12 | 16 | 38 | 19 | 54 | 7.9 | 34 | 7.3 |

## Fewer machines

The same sky and the same nights on **100 machines**, with 90 nodes and 5 gateways, also hold the targets for visits. They
miss the one for counts, which took up to 5.9 s. Fewer were not tried: the nodes' disks of 8 GiB are then two thirds full.

| | p50 ms | p99 ms | max ms |
|---|---|---|---|
| three nights | 38, 35, 39 | 229, 190, 192 | 376, 255, 267 |
| with a rack killed | 36 | 284 | 596 |

The first night after the load, while links were new and the steward was moving cells, had a p99 of **1,069 ms**. On 400 it was 212 in that build.

## Throughput

A night's visits at full size, all sent within one second, with the sky in step with the nodes.

| machines | nodes | senders | visits | million detections a second, three runs | for each node, thousands |
|--:|--:|--:|--:|---|--:|
| 10 | 8 | 1 | 67 | 2.6, 2.6, 2.3 | 280 to 330 |
| 40 | 30 | 1 | 250 | 5.4, 8.4, 6.7 | 180 to 280 |
| 400 | 375 | 4 | 1,000 | 9.1, 14.3, 13.0 | 24 to 38 |

**That is far from linear, and does not find the nodes' limit.** Ten machines kept up with what was offered. On 400, the nodes and
gateways used under a seventh of their cores. What had not grown was full: the four senders' cores, and the ledger, for which
the slowest visits waited over a second in two runs of the three. Its limit is in visits and not in rows, at some hundreds a second. One entry for several
visits should raise it. The 400 were also offered a third as many visits for each node as the others, and had
[siblings together](0033-pods-and-siblings.md).

With [1,000 node processes](0034-what-grew-with-the-cluster.md) on one machine, a night passes its check. An idle node
costs no more than at 100, and nor does a visit cost the ledger more. That is without huge pages; with them, an idle node had 39 MiB
at 100 nodes and 95 at 400.

## Against the baseline

Both builds stood on the same 40 machines, with the same sky of 217 million rows, and played their nights in turn, with the
astronomers. Each used its own benchmark, so the runs through the bulge differ.

| | build | p50 ms | p99 ms | max ms | CPU s a million | MB a million |
|---|---|---|---|---|---|---|
| 250 visits of full size | `baseline` | 58, 46, 45 | 1,030, 922, 609 | 1,175, 1,001, 856 | 9.4, 5.7, 6.0 | 351, 322, 332 |
| | `15276e8` | 37, 36, 34 | **195, 149, 130** | 320, 178, 232 | 9.6, 5.4, 5.7 | 138, 130, 140 |
| 1,000 visits, scaled down with the sky | `baseline` | 32, 34, 31 | 426, 585, 270 | 679, 968, 338 | 30, 30, 23 | 434, 405, 390 |
| | `15276e8` | 29, 28, 29 | **65, 57, 81** | 127, 100, 144 | 27, 26, 22 | 192, 209, 173 |

The wait and the bytes fell. The processor time, most of which is the queries', hardly did.
