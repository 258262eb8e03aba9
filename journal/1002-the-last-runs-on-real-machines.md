# The audit, the camera and twelve large machines, on the final build

## The questions, written before the runs

1. Does the audit of thirty pass with all its 37 faults? [It has held through 30](0981-the-audit-of-thirty-holds.md), on a build from before rows could be withdrawn.
2. Does [turning new patches away](1020-a-busy-gateway-turns-new-patches-away.md) shorten the camera's tail on 47 and on 100 machines? One machine has too few cores for 30 gateways.
3. Do twelve machines of 8 cores take at least the rate of 100 small ones?

**The predictions.** The audit passes. The p99 at 5,000 batches a second falls from 4 to 7 s to about 2. The large machines do better than that, for only twelve gateways follow the ledger.

While the machines were there, we also played the brief's night again, which had missed its 250 ms.

## The camera and the night

The build was a release build of `d5be3a00`, with TLS and tokens. Each camera line is 30 s on a new cluster, at full density, with full receipts and the readers. Four senders of 8 cores sent them.
**Every answer was checked, and none was wrong.** [The reports and the whole tables](../bench/results/hundred-machines) are kept.

| machines: nodes, gateways | offered a second | seed | answered a second | failed visits | a visit's p50, p99 and last, ms | ms a batch: gateways, nodes |
|---|--:|--:|--:|--:|---|---|
| 47: 30, 12 | 1,200 | 1031 | 1,201 | 0 | 128, **500**, 537 | 2.0, 3.0 |
| | | 1034 | 1,197 | 0 | 127, **488**, 622 | 2.0, 2.5 |
| | | 1037 | 1,199 | 0 | 134, **586**, 706 | 2.2, 2.5 |
| 100: 70, 25 | 3,600 | 1038 | 3,560 | 0 | 307, **917**, 1,259 | 2.3, 2.3 |
| 100: 65, 30 | 5,000 | 1032 | 4,808 | 0 | 405, **1,413**, 1,964 | 2.3, 2.2 |
| | | 1035 | 4,923 | 0 | 289, **1,500**, 2,393 | 2.1, 1.9 |
| 12 of 8 cores, each with both | 5,000 | 1033 | 4,981 | 0 | 920, **3,540**, 4,020 | 2.1, 2.2 |
| | 7,500 | 1036 | 5,229 | 552 of 1,191 | 14,969, infinite | 2.0, 2.0 |

At 5,000 a second the p99 [had been 4.2 and 7.0 s](0980-a-hundred-machines.md). Those were other machines, and the old build was not played on these, so part of the gain may be theirs.
But the cause that we named has shrunk: the slowest batches waited 119 ms for a turn, where they had waited 533, and 321 ms outside their last attempt, where they had 1,215.

The night had 90 nodes and 5 gateways, and began about two minutes after the load. Its p99 was **214, 208 and 201 ms**, and its longest wait 329.

| | the night, three times | the camera at 5,000 a second, seed 1032 |
|---|---|---|
| a visit's p50, p90, p99 and last | 58, 123, 208 and 329 ms | 405, 924, 1,413 and 1,964 ms |
| the target, and [the limit](0770-where-the-time-goes.md#how-the-limits-were-counted) | 250 ms, and about 75 | 1 s, and about 80 ms |
| the typical one's largest phases, in ms | link 12, commit 11, copy 9, route 7 | of a batch: gather 48, stage 29, client and link 23, commit 22 |
| the slowest 1% | link 69, join 45, copy 40 | client and retries 321, gather 177, stage 137, turn 119 |
| nodes: running, stolen, idle | 19, 3 and 78% | 32, 5 and 62% |
| gateways, likewise | 23, 7 and 70% | 54, 4 and 42%. The fullest was 71% busy |
| why the last were last | More work: the large visits of the bulge | No server was full. A visit waits for the last of 189 batches, and the hosts took nearly half of two senders' cores |

**We were wrong about the large machines.** They keep the rate of the small ones, but not their wait, and they stop at about 5,200 a second with half their cores idle.
Each then moved about 75 MB/s each way and wrote as much to its disk, and the hosts took a third of three of them. We suspect the links, but did not measure them alone.

## The audit passes

It played the same build with seed 60, on 20 nodes, 5 gateways and 5 members. The load, the settings and the limits were those of [`thirty_machines.py`](../tests/audit/thirty_machines.py), whose own code started the watches and the nights.
**All 37 faults were played, and it found no failure.** We chose the victims by hand, and struck the members first among the cuts and the losses of power. A loss of power really lost unsynced writes.

| | |
|---|--:|
| calls recorded, in eight complete records | 196,913 |
| violations | **none** |
| the benchmark's visits and queries that failed or were wrong, in 41 nights | none |
| the most segments | 454,000 |
| the longest wait for health after a kill, pause, cut or loss of power | 10 s |
| after a wipe, which was of a rack | 40 s |
| after a roll-back, which was of a rack and a node, against a limit of 300 s | 121 s |
| the most memory of a node, a gateway and a member | 1,041, 961 and 138 MiB |
| panics and errors in the servers' logs | none |

The last fault ended about a minute before the watches stopped sending, so the second half of its healing had less load. The ten machines that lost power also lost their sampler of memory, from the seventh minute on.
The whole run took 35 minutes, of which the last readings were nine.
