# Three causes of a stall

## The problem

On a new machine, with sixteen nodes on one virtual disk, [half of the crowded nights](0045-the-crowded-nights-stalls.md) had a stall of
seconds. I played [those nights](../docs/concepts/benchmark.md#a-crowded-night) again, and read the disk's counters ten times a second. In some runs I also
sampled the stack of every thread that waited for it. Each run and each probe below had a new machine.

The visits and the ledger wrote only about 80 MB/s, and the disk takes 1,400. But they make 6,000 writes a second, and a sync is several
of them in a row. Once each has to queue, hundreds of threads wait for the blocks that hold their inodes.

## What sets it off

**Merging came in bursts.** A round gives each node up to 32 MiB to rewrite. All begin together and wrote it in one go, so the disk got
300 to 500 MB at once, every few seconds. Even in a quiet night that was most of what was written, and half of the p99.

**So did sweeping.** In one stall the nodes deleted small files, most likely the dropped joins', all at once. The file system
discards what is freed: 4,900 discards in two seconds, while flushes fell from 766 a second to 193. Visits waited 6.4 s.

**The disk has a slow stretch of its own**, from about 12 to 19 GB after the machine starts. That needs no Skyweave. Sixteen Python
processes each wrote and synced 40 files a second, and the folder, for 150 s: a steady 305 MB/s, with nothing deleted.

| written so far, GB | slowest file in each 2 s, ms |
|---|---|
| 0 to 12 | 14 to 23 |
| 12 to 19 | 71, 425, 78, 78, **2,587**, 75, 93, **1,949**, 150, **1,165**, 54 |
| 19 to 46 | 14 to 26 |

Another probe, with files of 1 MiB, was three times slower from 12 to 18 GB. Without a build before it, the benchmark gets there in its
first crowded night, and all three such nights stalled. Why the host does this cannot be seen from inside.

## What was changed

While visits come, a node writes merged segments in portions of 2 MiB, at 10 MB/s. Saves have an allowance of their own, so that the steward
never waits behind one. A sweep rests 20 ms between packs, and 20 s at most in all. The two were changed together, and not measured apart.

| no build before it | quiet p99, ms | crowded p99, ms | slowest small query, s |
|---|---|---|---|
| before | 193, 232, 347 | **2,787**, **5,704**, ended early | 1.9, 4.2 |
| before | 153, 213, 192 | **3,469**, 256, 206 | 2.5, 0.6, 2.3 |
| after | 118, 123, 93 | **1,807**, 115, 144 | 1.7, 0.4, 1.1 |

The stall that is left had no burst and no discard, and fell in the disk's slow stretch. Only writing less would avoid that one.

The price is that a night merges about half as much: a quiet one wrote 3.0 to 3.5 GB, and not 5.2 to 6.7. The rest waits for a lull, and a round
of merging can keep the steward about 3 s from a repair. Saves are no slower: the crowded nights had 13, 17 and 23 joins, against 11, 15 and 29.

## Where it stands

The whole command at `21dc8f1`, run once, on a new machine straight after its build. Every answer was right, and no visit failed.
The second row followed on the same machine, with the folders in memory to take the disk out.

| | quiet p99, ms | crowded p99, ms | each ratio | over all nights | slowest small query, s |
|---|---|---|---|---|---|
| on the disk | 100, 101, 89, 134, 189 | 156, 169, 175, 178, 147 | **1.56, 1.67, 1.96**, 1.33, 0.78 | 1.29 | 1.39 |
| in memory | 104, 105, 109 | 114, 109, 192 | 1.09, 1.04, **1.76** | 1.50 | 1.66 |

No night stalled, and the slowest visit took 360 ms. **The ratio meets its aim over the five rounds, but not in the first three**, which are all
that the documented command plays. The last two quiet nights were slower and flatter it, perhaps because merging had fallen behind.
This time much of the slow stretch passed in the first quiet night, so a new machine can still stall once.

The crowded nights are now faster than most quiet ones were. But the bursts used to set the p99 of both, and so kept the ratio near 1.

## Wrong guesses

- The flood's scratch files. They are never synced, and three of the four stalls that I read had next to no discards.
- Memory going back to the host. These machines gave none back, and touching 3 GB/s of fresh pages only doubled a probe's waits.
- A limit on the disk's rate, or deleting as such. Alone it took 9.6 GB at 1,400 MB/s and freed it again, and no read waited over 9 ms.
- Low threads holding the kernel's locks. The waiting threads were nearly all visits', in their own syncs.
- That `--nights 5` plays five nights in turn. Without `--every` it plays them all at once, and most visits time out. That cost two runs.
