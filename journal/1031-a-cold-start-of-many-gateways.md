# A cold start of many gateways

## The question

Is there any work that grows with the number of nodes times that of gateways, besides the three connections of each pair?

## A cold start

We killed 200 nodes, 30 gateways and five members, and started them all at once on eight cores of a crowded machine. This is one run, at the lowest level of optimisation.

| | |
|---|--:|
| until `health` passed; until every gateway answered | 6.9 s; 8.1 s |
| greetings for each pair of a gateway and a node | 3.1 |
| new entries, as far as the nodes had heard | 3 |
| a gateway's processor time for each node | 2.3 ms |
| a node's for each gateway, with its own start | 4.0 ms |

So gateways do not race to record the same starts, and no process does more than its share. Among 850 nodes a gateway should need about 2 s of such a core, and a node 0.4 s for 100 gateways. We changed nothing.

## Greetings while idle

A gateway greeted 32 nodes a second, so among 850 each had its turn every 27 s or a little more. The test machines delay a packet to a peer that they have not sent to for half a minute, and ordinary networks look a neighbour up again after about as long.
Each node is now greeted at least once in twenty rounds. That changes nothing up to 640 nodes, and makes 50 greetings a second among 1,000. It does not keep the way open between two nodes, or from a sender to a node.

## A visit's cost

These are single runs of the probe of [0972](0972-a-thousand-nodes-and-ten-years.md), on a machine whose load was 100 to 260. Times are the medians of five blocks, in ms, with their range.

| nodes, gateways | 100, 5 | 200, 10 |
|---|--:|--:|
| 40,000 rows: deliveries; reads of segments | 23; 4 | 25; 21 |
| their processor time | 78 (77 to 143) | 162 (115 to 492) |
| 100 rows: calls to stage and to match | 9.4 | 9.4 |
| their processor time | 21 (18 to 30) | 23 (19 to 28) |
| a field of 5°: calls to answer | 35 | 36 |
| their processor time | 52 (45 to 59) | 51 (43 to 63) |

**The large visit was not within 1.5 times** in this run, though it was in 0972. Some of its visits waited 1.7 s for a core, and calls that are repeated on other nodes would explain the reads. We have not shown that.
A run of 300 nodes gave 201 ms (153 to 756) before it ran out of its memory, and none larger was tried. Nor were the hundred joins timed again, so their 19 s stands.
