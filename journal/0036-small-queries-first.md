# Small queries first

[0031](0031-the-crowded-night-missed.md) left small matches of tonight's data at 5 to 33 s, where the aim is 2.

Everything here is from `bench night --local-nodes 16 --pin` on a patch of 0.5 degrees, with ten visits and ten queries
a second. The machine was busy, with 30 to 200 threads ready on 32 cores, unless it says quiet.
**The nodes' folders were in memory**, for lack of disk. The join keeps 190 MB each time, so nights with it are 10 or
12 s long, or were ended at 15 GB. Most variants ran once or twice.

## Where the time went

I logged every request's wait for a place, for room and for a turn, and its processor time.

- No astronomer was ever refused, and no place took over a few milliseconds. Admission was not the cause.
- The slowest count took 22.4 s and 0.6 s of processor time. **One of its 147 requests waited 21.8 s for a turn.**
  The turn went to the job that had had least. On a node that is overloaded, new jobs never stop coming, so one that
  is nearly done waits for ever.
- It needed no flood. With the astronomers alone, the slowest small query took 11 s, since six nodes had twice the work
  of the rest. Another change has since placed the patch evenly, so the later figures are not all due to this one.
- Alone on the cluster, a match of 5 million detections took 1.77 s of processor time in 1,216 units, and 1.76 s in 187
  once they were merged. So small segments cost next to nothing, against my guess. The time goes on pairs, and on
  18 ns for each row of any night that the condition on ids then rejects.

## What changed

**Batches know the range of their ids**, and a query leaves out the versions before the first and after the last that it
can want. A range for each segment would be finer, but enlarges the ledger. One that nodes work out needs no new format,
but then the plan's cost would still count every earlier night. The price is a walk over the catalog's batches. Only
plain comparisons of integer ids count, so a night that is picked by a column of times is still read in full.

**Turns go by the size of the job**, as in fair queueing: to the least sum of the user's lead and the job's size. That
replaces a user's half-life, the youth of jobs and their advance. The size is the plan's cost, which now has a term for
each pair. It still reckons about half of the real time.

| | slowest small query, s |
|---|---|
| before, 20 s | over 22 (ended at 15 GB) |
| before, 12 s | 1.7 |
| ids and turns, 12 s | 0.9 |
| the same, 10 s, on even placement | 1.4, 1.5, 2.7 |

The 2.7 s was a match that waited behind its own user's larger ones. I take it that tonight's rows had been merged with
an earlier night's, which the plan then counted. It now counts the share of a segment's versions that it sees, and I
did not see that again. A query whose cost is overrated can still wait long.

**Then the gateways.** With the nodes in order, the slowest were cones and uploads, whose turns came in 20 ms. One cone
waited 2.3 s for room. Every query may borrow one piece, and the flood's thirty loans can exceed the whole stock, which
leaves everyone else one piece at a time. Loans now count against their user alone. And a gateway now moves one parcel
for each user each time round its tasks. Slowest small query, in seconds, with nights of the two kinds in turn:

| | as tasks come | by turns of users |
|---|---|---|
| loans from the stock | 1.6, 2.8 | 1.7, 1.0 |
| loans apart | 1.1, 2.6 | 1.4, 1.2 |

That is weak evidence for the turns, and none for the loans, which a unit test shows instead.

**Admission goes by cost.** A query is weighed only if its user's ordinary places are full, and then from the plan that
it will run, so a statement is no longer planned a third time. I first had every query begin in a small one's place. A
test showed what is wrong with that: four matches of a pile, which no plan can foresee, then shut out all the user's others.

**A saved result's writes rest while visits come.** This was measured only on a model: sixteen processes on the real
disk, each writing and syncing files of 1 MiB, and three of 150 kB for a visit. Twice each:

| writers in each process | MB/s | a visit's syncs, median, ms |
|---|---|---|
| none | | 8, 10 |
| three | 1,642, 1,749 | 47, 49 |
| one | 1,526, 1,446 | 31, 20 |
| **one, resting as long as it wrote** | 867, 929 | 14, 18 |
| one, resting three times as long | 866, 711 | 14, 15 |

## What did not help

- **`SCHED_IDLE`, again.** A trace of the scheduler had the nodes' high threads waiting behind low ones for 14% of the
  time that they ran, and 13% with it. On gateways the wait fell from 1.3 s to 0.6 in five seconds. Not kept.
- **A smaller HTTP/2 window for uploads**, so that refused ones waste less. At 1 MiB a gateway's peak fell from 1,027
  MiB to 670 in one night, but at 2 MiB it was 970 to 1,281 in eight. It would slow distant uploads. Not kept.
- **Never giving memory back.** Close to half of a gateway's low time went on clearing fresh pages. Without purging, the
  slowest small query took 1.4 s against 1.8, and a gateway's peak was 1,969 MiB. Not kept.

## Where it stands

Every answer was right. The last row is from a quiet machine, and the others from a fairly quiet one.

| patch | night | beside the astronomers | slowest small query, s | visits' p99, ms |
|---|---|---|---|---|
| 0.5° | 20 s | the flood | 1.8 | 79 |
| 0.7° | 20 s | the flood | 1.0 | 111 |
| 0.5° | 10 s | the flood and the join | 1.3 | 72, and 55 with visits alone: 1.32 times |

With 100 visits, that p99 is the second worst. Earlier that hour, on a very busy machine and before the changes to the
gateway, the same command gave a ratio of 2.7. The full command on a disk has not been run.

The margin is thin for cones and uploads, at 0.1 to 0.35 s in the median. They still share a gateway's core with the
flood's sorting, and its connections to the nodes with the flood's pieces. Large matches pay for the rest: on the larger
patch, a field took 4.7 s at the median.

## The whole command, on quiet machines

The patch of 0.7 degrees, nights of 20 s, folders on one real disk, at `07f48b3`. Every answer was right, and no visit failed.

| | quiet p99, ms | crowded p99, ms | ratio | slowest small query, s |
|---|---|---|---|---|
| a new machine | 261, 308, 208 | **2,518**, 279, 237 | **9.6**, 0.90, 1.14 | 1.8, 0.39, 1.7 |
| one that had been working for hours | 265, 285 | 391, 293 | 1.48, 1.03 | 0.77, 0.57 |

**Small queries now meet their aim. The visits met theirs in four nights of five.** The bad one was the first crowded night on the
new machine, and its median was three times the others' too. Its phases were not kept. The first touch of memory is slow there, and
the join fills gigabytes of cache, but that is a guess. The second run was made to read such a night, and did not have one.

The quiet nights flatter the ratio. Their slowest visits wait about 200 ms, most often in a store or a copy, on the disk that
all the processes share. The large matches pay for the small ones: a field's median was 8 to 14 s.
