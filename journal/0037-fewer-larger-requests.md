# Fewer, larger requests

## The problem

On 400 machines the visits met their target at the first try, and the astronomers missed theirs. A count of the bulge
took 2.8 s on a quiet cluster and up to 5.7 s in a night, though it is only a tenth of a second of work for each node. Small
fields took up to 4.6 s when they shared a gateway with one. The whole-sky join took 22 to 29 s, with 0.8 s of processor time
on each node.

A profile of the gateway showed no hot function. It had no idle time, over half of its time went on the network outside our
process, and it was taking in 4,300 packets a second with only 0.8 MB in them. The join had made 10,331 segments, with three
calls for each: **most of a millisecond a call.**

Requests had been sized on twenty nodes, by two rules. There were eight for each node, so that the last would not finish
alone. And none was to keep a core for more than some tens of milliseconds, so that users took turns. Both make their
number grow with the cluster, and one gateway makes them all.

## The options

| | |
|---|---|
| A relay in each rack or pod | Divides the gateway's calls by twenty, but adds a hop, and a second place that fails over. Not built |
| Counts in stripes, through four gateways | Four times faster, with the same cost, on four times as many gateways. Not built |
| **About 384 requests, which a node answers in many turns** | chosen |

The two rules had been one size. Now the gateway bounds what a request costs and, apart from that, how large its answer is.
The node takes a turn for each million rows that it reads, so fairness no longer depends on the size of a request. Up to 48
nodes, the number of requests that is aimed at is as it was.

| 400 machines | before, `2741910` | after, `15276e8` |
|---|---|---|
| the galactic centre, 455 million pairs, counted alone | 2.8 s | 0.70 s |
| the slowest count of each night | 5.2, 4.5, 5.7 s | 1.2, 1.3, 0.85 s |
| p99 of fields of up to a million pairs | 3.8, 1.7, 3.2 s | 0.45, 0.41, 0.21 s |
| the whole-sky join, saved | 22, 29 s | 5.6 s |
| downloading the bulge, alone | 9.0, 9.7 million pairs/s | **5.2, 6.0** |

The later build also has [the gateway's turns](0036-small-queries-first.md), so the nights' gain is not all due to this, and
nor may the slower download be. That one was also measured 20 s after every node had restarted.

## What it does not cure

The busiest node's processor time in the join is 1.64 to 1.73 times the mean, and was 1.83. The aim is 1.25. On equal cores it
is [1.03 to 1.12](0027-sharing-cells-among-replicas.md). These machines differ by up to two times, and the same one was the
busiest in both joins on one placement. A slow node loses work to its replicas only when it has a queue, and it never has one:
it computes for 1 s of the 5.6, and waits for the gateway for the rest. Sharing by each node's measured speed would even out
the figure, and shorten nothing. What would shorten the join is for the node that made a piece to have it copied, as a visit's
is, in one call and not three.
