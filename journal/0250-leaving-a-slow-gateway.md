# Leaving a gateway that answers but is slow

## The problem
A client left a gateway only when it was silent. One that answered pings kept its calls, however long they took, and got the next ones too.

Waits on a shared machine prove little, so the simulation got a second kind of run, `simulate --peak`. It has five racks, the real timers of
the ledger, a steady night and one fault. Work takes no time in it, so its waits are just the timeouts, elections and round trips in turn.
This is the longest wait in milliseconds, as the range over five seeds. No visit failed in any run.

| fault | whole visits, before | after | camera with objects, before | after |
|---|--:|--:|--:|--:|
| none | 75-108 | 75-108 | 103-120 | 103-120 |
| the leader's rack dies | 241-368 | 241-368 | 467-1,310 | 682-970 |
| it falls silent | 307-406 | 307-406 | 912-1,299 | 893-1,174 |
| so does one more node | 398-859 | 401-863 | 914-**2,055** | 957-1,260 |
| no other server hears it | **5,091-5,147** | 373-548 | **5,116-15,294** | 1,158-1,348 |
| it loses 5% of its messages | 359-509 | 278-396 | 1,019-1,264 | 723-1,151 |
| a node pauses | 95-124 | 95-124 | not run | 470-528 |
| the leader pauses | 245-328 | 239-318 | 274-436 | 271-380 |
| a gateway runs once in 150 ms | 639-677 | 256-281 | **3,153-4,653** | 376-448 |
| a gateway resumes beside silent nodes | **2,927-3,110** | 307-406 | **2,979-3,183** | 893-1,174 |
| three gateways of five lose the ledger | **15,076-15,093** | 1,434-1,444 | **15,100-15,117** | 2,303-2,629 |

So silence and elections were already within two seconds. What broke that was always a gateway that still answered.

- **A resumed gateway** is out of touch, and greets every node before it commits. A silent node makes that take three seconds.
- **A gateway without the ledger** fails each call after five seconds, and the client went through them one by one, and remembered nothing.
  That gives waits like the 17 and 19 s of [night 1300](0116-the-nights-before-9d90355.md), which had one-way cuts. It is the likely cause,
  but that night ran on etcd and was not played again.

## The options
Only the last was built.

| option | why not |
|---|---|
| a gateway measures its own starvation | it finds one cause of several, and on a crowded machine every gateway would say so |
| compare the gateways' pings | a backlog of computing does not slow a ping |
| repeat every call that passes a learnt bar, as deliveries do | 189 detectors each learn alone, so an overload would be doubled before they had |
| **one late call at a time scouts another gateway** | chosen |

A call is late after four times the usual wait, and at least 200 ms. If the scout's gateway takes under half as long, the first is shunned for
2 s, doubling to 16, and the other late calls follow at once. If not, that wait becomes the usual one. In a unit test in which all gateways
slow from 20 ms to 5 s, at most 4 of 400 calls are made twice.

Saves, statements and parts are too costly to scout with. They gain from what other calls have found. And a gateway that has not heard from
the ledger for five seconds now says so to every ping, so that all calls put it last. That came after the table above.

## With real processes
`python -m bench.failures` ran once for each cell, unoptimised, with 20 processes on five cores of a busy machine. The night had 300 visits of
about 5,000 rows in 18 s. The camera sent one visit of 189 narrow batches a second for 24 s, with objects, and its median was 490 ms with no fault.
No call failed, and every answer was right. These are milliseconds.

| fault | night, p99 and longest | camera, longest |
|---|--:|--:|
| none | not run | 809 |
| the leader's rack dies | not run | 1,501 |
| it falls silent | 271, 344 | **2,539** |
| so does one more node | 244, 452 | not run |
| the leader pauses | 296, 327 | not run |
| a gateway runs for 2 ms in 100 | 239, 415 | **3,686** |
| a gateway resumes | see below | 1,218 |
| each sync of the leader and of one node takes 4 s | **503**, 606 | **4,240** |

We first ran two such clusters at once, which overloaded the cores, and the two rows of silence are from then. The other faults had p99s of
0.8 to 2.7 s, all in the bulge's visits. A resumed gateway's longest wait was 3,077 ms without scouting, of which the commit took 3,011, and 1,110 with it.

The camera thus missed two seconds under three faults. We did not trace those runs, so these causes come from reading the code.
- **A slow disk.** A group waits a second for a node that answers pings, first when it is passed on and again when it is staged. The node says that it
  is slow only while a sync has waited two seconds, so it is soon used again. The remedy would be to shun a node whose copy was overtaken by a
  stand-in, and to give small groups a learnt bar as deliveries have.
- **A starved gateway** was only about three times slower than that crowded cluster's usual, and a call is late at four.

## What was left alone
A gateway gives a silent node 400 ms when it stages a group, matches it or reads a key file, and a node does the same when it fetches a log
segment. A camera's visit can meet two or three of those in turn, which is its second in the table. We did not halve them, because real
nodes at the peak already cause needless failovers.

This kernel cannot drop packets at random, so loss is only modelled: one message in twenty comes 205 ms late.
