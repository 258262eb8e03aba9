# The tenfold night and ten cameras on a thousand machines

## The questions, written before the run

One machine runs 1,000 nodes, but gives each a thirtieth of a core and a free network. It cannot answer these:

1. Do about 850 nodes and 100 gateways form a cluster, and come back together after a loss of power to all, with nothing lost?
2. Does the tenfold night keep a p99 of 500 ms, when each visit waits for the slowest of its machines and every gateway follows every commit?
3. Do ten cameras get 12,000 batches a second through one ledger? If not, is it the leader's core, the members' links or the gateways that fill?
4. What does it cost when a rack of about a hundred machines, with the leader, falls silent at the peak?

The targets are defined on 1,000 machines, so no smaller cluster answers them. The same scripts are first played on sixteen.

**The predictions.** The cluster is healthy within a minute. The night's p99 is 1 to 3 s, mostly because these machines delay the first packet to a peer that they have not spoken to for half a minute.
The cameras get 6,000 to 8,000 a second through, and the leader's machine is what fills, for it was 78% busy at 5,000.

## The run

**Only 500 machines could be had, so the targets for 1,000 were not tried at their size.** There were 395 nodes in ten racks, 60 gateways and 5 members, each of one core, and 40 senders of four cores. It took about 350 core-hours.
The build was a release build of `6f2a3aa6`, which lacks the last changes to floods and to the nodes' threads. So the tenfold night met 2.2 times the load for each machine that its target has, and we also played a fivefold one, which is in proportion.

The cluster was healthy 12 s after its processes started, and 2.7 billion rows were loaded within two minutes. All the loads then ran on that one cluster. The answers were checked afterwards, and none that was checked was wrong.
[The reports and the whole tables](../bench/results/five-hundred-machines) are kept.

| load | failed | a visit's p50 and p99 |
|---|--:|---|
| the tenfold night, three times | 65, 0 and 382 of 10,000 | 0.6 and 26 s; 0.3 and 13 s; 1.2 s and infinite |
| a fivefold night, three times | 0 | 142, 118 and 119 ms; 3.1, 3.4 and 3.1 s |
| the same, with the leader's rack of 46 machines paused for 25 s at the peak | 0 | 113 ms and 3.7 s |
| the brief's night, twice, with 2 billion detections stored | 0 | 104 and 120 ms; 468 and 428 ms |
| the same, with the power cut to every server about 10 s in | 0 visits, and 13 queries | 2.4 and 21 s |
| ten cameras, 3,000 batches a second in all | 0 | 420 ms and 2.3 s |
| ten cameras, 6,000 a second | 213 of 951 visits | 15 s and infinite. It answered 4,075 a second |
| ten cameras, 12,000 a second | about two batches in three | It stored 119,000 of the 360,000 batches |

The rack was paused by a signal, since a cut takes up to half a minute to reach so many machines. Their kernels therefore still took packets.

**After the loss of power** the servers were started again within about 5 s, and the cluster was healthy 23 s later. Unsynced writes were really lost. Every visit of that night was stored once, and every other catalog had the rows that it had before.
That night's senders were given a timeout of four minutes in place of 30 s. The cluster also came back from the collapse at 12,000 by itself, and was healthy when we looked, six minutes later.

## Where the time goes

| | the fivefold night | ten cameras at 6,000 a second |
|---|---|---|
| a visit's p50, p90, p99 and last | 127 ms, 1.4, 3.2 and 5.7 s | the p50 was 15 s, and a fifth failed |
| the target, and the limit | 500 ms, and [about 75](0770-where-the-time-goes.md#how-the-limits-were-counted) | 1 s, and about 80 ms |
| the slowest 1%, in ms | waiting for a node's thread 751, client and retries 745, join 506, copy 378, link 369 | of a batch: client and retries 12,000, waiting for a turn 3,800 |
| nodes: running, stolen, idle | 21, 6 and 72%. While the slowest 1% waited, 43, 8 and 48% | 11, 5 and 83% |
| gateways, likewise | 23, 11 and 66% | 76, 16 and 7% |
| members, likewise | 25, 11 and 62% | 42, 6 and 50%. Each sent 21 MB/s |
| why the last were last | More work on a few machines | The gateways were full |

The machines' figures are from all members, 25 gateways and every ninth node.

**The night's tail is the bulge.** Outside it the p99 was 450 to 510 ms. For four seconds the bulge brings 30 million rows a second, which is ten times the usual rate. A visit waits for its slowest node, and the fullest that we sampled had twice the mean's bytes and was 88% busy, while the mean was half idle.
A queue on such a node grew for the whole four seconds. Stand-ins, of which there were 14,000 to 22,000 a night, added work just then.

**The cameras are bound by the gateways, and more of them would not help.** A batch cost the gateways 7.1 to 7.3 ms, against 2.1 to 2.3 for [one camera on 100 machines](1002-the-last-runs-on-real-machines.md).
Groups had five batches in place of ten, and each of the 60 gateways read 1.7 MB of the ledger a second and greeted 395 nodes. We took no profile, so we cannot say how the excess divides among those.

**A visit costs more in a large cluster.** The brief's night took 25 to 28 processor seconds for a million detections, and the fivefold one 10 to 12. Much of the cost is thus fixed, and is paid by 455 servers whatever they are sent.

## Wrong guesses

We expected the delay of first packets to set the night's p99. It did not show, for the brief's night stayed under half a second. We expected the leader to fill first, but no member was over 62% busy. And the cameras got 4,000 a second through, not 6,000 to 8,000.

## What would come next

1. A gateway should follow only the catalogs and the patches that it serves. Until then, ten cameras are better served by several clusters.
2. Spread the bulge's cells by their share of a peak, and not by their stored rows.
3. Refuse a surplus sooner. At 12,000 a second most batches timed out, many of them in doubt, where they should have been refused.
