# The camera and the night on a hundred machines

## The questions, written before the runs

[The last runs on real machines](0871-the-camera-on-real-machines.md) had a build that was not fully optimised, and senders whose pings added to an overload. They found every gateway full at about 1,000 batches a second.

1. What does a true release build take on 100 machines, and how should they be divided between gateways and nodes?
2. Does the rate grow with the number of gateways, and what does a full gateway or leader spend its core on?
3. Does the brief's night meet its 250 ms, now that visits are trimmed and merging pauses at a peak?

One machine cannot say, for its loopback is nearly free and it has too few cores for 30 gateways. The targets are defined on 100 machines.

**The prediction.** 30 gateways answer 1,200 a second with a p99 of 2 to 4 s, most of it from the cold start, and no division of the machines gets past 2,000 a second.

## The runs

There were three sets of 100 machines, each with four senders of 8 cores, for about 125 core-hours in all. All builds were release builds, with TLS and tokens. Each camera line is one run of 30 s on a new cluster, at full density, with full receipts and the readers.
A batch failed if it had no answer within 20 s. **Every answer was checked, and none was wrong.** [The reports and the whole tables](../bench/results/hundred-machines) are kept.

| set | build | nodes, gateways | offered a second | seed | answered a second | failed | a visit's p50 and p99, ms | ms a batch: gateways, nodes |
|---|---|---|--:|--:|--:|--:|---|---|
| 1 | `09233db1` | 83, 12 | 1,200 | 9801 | 1,202 | 0 | 125, **414** | 2.9, 3.5 |
| | | 30, 12 | 1,200 | 9805 | 1,201 | 0 | 138, **733** | 3.0, 3.2 |
| | | 65, 30 | 2,400 | 9803 | 2,392 | 0 | 291, 1,574 | 4.0, 3.3 |
| | | 65, 30 | 5,000 | 9804 | 3,465 | 7,776 | infinite | 4.4, 3.7 |
| | | 45, 50 | 5,000 | 9806 | 4,072 | 126 | 10,459, infinite | 5.6, 3.1 |
| 2 | `52da9c6a` | 30, 12 | 1,200 | 9805 | 1,201 | 0 | 103, **341** | 2.3, 3.0 |
| | | 65, 30 | 5,000 | 9804 | 4,798 | 0 | 1,600, **4,194** | 2.6, 2.8 |
| | the same, keeping freed memory for 15 s | 65, 30 | 5,000 | 9804 | 4,833 | 0 | 1,353, 4,276 | 2.6, 2.4 |
| 3 | `73fc4c7c` | 30, 12 | 1,200 | 9812 | 1,188 | 0 | 251, **931** | 2.3, 3.1 |
| | | | | 9813 | 1,195 | 0 | 274, **756** | 2.3, 2.7 |
| | | | | 9814 | 1,194 | 0 | 287, **1,213** | 2.4, 4.2 |
| | | | | 9805 | 1,186 | 0 | 256, **890** | 2.4, 3.0 |
| | `52da9c6a` | 30, 12 | 1,200 | 9812 | 1,198 | 0 | 273, 909 | 2.4, 3.1 |
| | | | | 9805 | 1,195 | 0 | 367, 1,071 | 2.6, 3.1 |
| | `73fc4c7c`, with the leader's rack and two gateways silent from second 10 | 75, 20 | 1,200 | 9815 | 1,202 | 0 | 255, **1,511** | 3.0, 3.8 |
| | `73fc4c7c` | 65, 30 | 5,000 | 9811 | 4,797 | 0 | 2,574, **6,982** | 2.7, 2.7 |
| | | 55, 40 | 5,000 | 9817 | 4,414 | 0 | 4,701, 14,979 | 3.3, 2.7 |

Three more runs left no whole record, through mistakes in their schedule or in fetching. The runs of the first set, but for that on 47 machines, and the first at 5,000 in the second set, had a profiler on a few machines for 12 s.

**The machines matter more than the last changes.** The third set looked like a regression, so we played the earlier build there too. The same build and seed had a p99 of 341 ms on the second set and 1,071 on the third.
There the host took half of one gateway's core, and up to two fifths of some nodes'. A visit waits for its slowest machine, and [giving patches away](0951-a-busy-gateway-gives-patches-away.md) did not hide that one.
For the same reason, the gain from the first build to the second is surer in processor time and in failures than in waits.

The night was played on the second set, with `52da9c6a`, 90 nodes and 5 gateways, from about two minutes after the load of 2.7 billion rows. Its p99 was **406, 226 and 283 ms**, and its longest wait 529.
In a fourth night the rack with the leader and a gateway fell silent at the peak, and the p99 was 398 ms, with none failed.

## Where the time goes

The limits are [counted as before](0770-where-the-time-goes.md#how-the-limits-were-counted). Both columns are of `52da9c6a`, on the second set.

| | the night, three times | the camera at 5,000 a second |
|---|---|---|
| a visit's p50, p90, p99 and last | 56, 136, 329 and 529 ms | 1.6, 2.8, 4.2 and 9.0 s |
| the target, and the limit | 250 ms, and about 75 | 1 s, and about 80 ms |
| the typical one's largest phases, in ms | link 11, copy 10, commit 8, store 7 | of a batch: gather 111, stage 44, commit 33 |
| the slowest 1% | link 118, copy 99, join 82, store 39 | outside the attempt that succeeded 1,215, waiting for a turn to associate 533, stage 227, gather 225 |
| nodes: running, on disk, stolen, idle | 22, 0, 2 and 76%. While the slowest 1% waited, 56, 0, 4 and 40% | 39, 1, 3 and 58% |
| gateways, likewise | 24, 0, 8 and 69% | 64, 0, 5 and 32%. The fullest was 96% busy |
| the leader's machine | at most 33% busy | 78% busy, and under a quarter of that in our own process |
| why the last were last | More work: the visits through the bulge, each waiting for its slowest node | Waiting for others. Senders move single batches away from a gateway that lingers, and two gateways then take turns at one patch |

## What binds next

1. **The camera's tail is coordination, for the cluster is not full.** It took 1.09 attempts for a batch. A sender should stay with a gateway that says that it is only busy, and move whole patches or nothing. That cause is read from the records, and has not been tried.
2. **Following the ledger is still a quarter of a gateway's time,** so 40 gateways were worse than 30.
3. **Fresh pages are dear here.** Keeping freed memory took an eighth off the nodes' time in one run. It is not the default yet, for its cost in memory has not been measured.

## A wrong guess

We predicted a p99 of 2 to 4 s at 1,200 a second, and a ceiling of 2,000. The unchanged code did far better. We had trusted [figures from a build that was not fully optimised](0871-the-camera-on-real-machines.md), whose gateways took over twice the time for a batch, partly in pings.
