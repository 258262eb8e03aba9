# Why the camera decayed over four minutes, and what is left

## The problem

[The four-minute run](0123-the-loads-at-full-length.md) had p99s of 1,429, 315, 3,057 and 8,687 ms in its four minutes. A node's memory doubled, and 7 GB of rows seemed to take 66 GiB of disk.

We tried to play it at a third of the rate beside other work, with counters for each 15 s. The machine's load average passed 900, and the run showed nothing. So **the causes below were found by reading the code, and
the old build was never watched while it decayed.** The evidence for them is only that the new build does not show them.

## What we changed

1. [Excerpts, and the flush on the nodes.](0220-nodes-flush-and-fetch-excerpts.md) Whole log segments no longer fill each node's cache, and a row is written to a log and to its cell, and seldom again.
2. **Garbage goes evenly.** [It waited for a lull](0054-garbage-waits-for-a-lull.md) through four sweeps, went within 20 s, and then waited again. A camera has no lull, so all nodes freed five sweeps' garbage at the same moment.
   A node now waits only once. After that it frees about 10 MB a second, or as much more as finishes a sweep in a minute. A disk that is half full is swept as quickly as before.
3. **The scrub gives way.** It read 8 MB a second on every node all night. A node with over 1 GiB now reads 1 MB a second while visits come. Rot that no query reads is found that much later in a night.
4. [Compression takes half the time.](0222-cheaper-compression.md) Replicas compare the checksums of their encoded columns, and no longer hash each value.
5. **A cell with 200 segments is merged without rests,** on stand-ins if a replica is down. That is for a deep field, which had left 90,000 segments unmerged. Only its planning has been tested.

## The result

This is one run of `skyweave bench camera --local-nodes 10 --ids-only --seconds 240 --seed 101`, on a new virtual machine with 32 cores and one disk. No call failed, and no answer was wrong.
The build also had single-row reads and plain frames between servers, and not the later savings in gateways. **No change was timed alone.** The script is on the branch `tail-trial`.

| | before | after | target |
|---|--:|--:|--:|
| a visit's p99 in each minute, ms | 1,429, 315, 3,057, 8,687 | 1,038, 239, 174, 5,716 | 500 |
| the same for the whole run | 7,339 | **4,470** | 500 |
| its p50 in each minute | 84, 89, 126, 156 | 96, 84, 83, 102 | |
| the largest node's MiB after each minute | 537, 688, 1,002, 1,472 | 433, 681, 749, **859** | the last within 1.2 times the second |
| the largest gateway's | 504, 518, 596, 477 | 306, 310, 333, 306 | |
| ms for a batch in nodes, and in gateways | 4.20, 3.81 | **3.04**, 3.24 | 4 in all |
| rows fetched for a batch, without the flush's | 887 | 147 | |

**The target is still missed.** These are the counters for each 20 s. "Stolen" is how many cores were waiting for the host's.

| seconds | nodes' ms a batch | rows fetched | log segments | disk's MB/s written, freed | ms a write | stolen | longest stage, match in ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 | 3.90 | 106 | 179 | 230, 7 | **6.5** | **2.1** | 469, 124 |
| 45 | 2.90 | 434 | 103 | 218, 5 | 0.4 | 0.2 | 114, 216 |
| 66 | 2.73 | 138 | 110 | 235, 153 | 0.5 | 0.1 | 77, 69 |
| 86 | 2.26 | 76 | 128 | 233, 214 | 0.4 | 0.1 | 64, 77 |
| 107 | 2.27 | 60 | 95 | 238, 216 | 0.5 | 0.2 | 58, 67 |
| 127 | 3.32 | 128 | 129 | 231, 96 | 0.5 | 0.1 | 66, 149 |
| 148 | 2.45 | 64 | 154 | 219, 147 | 0.5 | 0.2 | 76, 46 |
| 168 | 2.54 | 34 | 87 | 212, 121 | 0.5 | 0.1 | 97, 43 |
| 189 | 2.27 | 27 | 98 | 221, 169 | 0.5 | 0.7 | 80, 75 |
| 210 | 6.32 | 568 | 256 | 211, 119 | 1.4 | **5.6** | 455, 1,058 |
| 230 | 2.79 | 45 | 68 | 228, 88 | 0.8 | 1.4 | 123, 89 |

- The cost of a batch, the tail and the disk's speed no longer have a trend.
- The first slow stretch followed the load of the reference catalogs at once, which had written 735 MB a second. Writes then took 13 times as long as later.
- The second came while the host kept over five cores waiting, and processor time in gateways rose as well as in nodes. One run cannot show that the host was the cause. No stage or match took
  much over a second, so most of the longest wait, of 6.3 s, was spent elsewhere, perhaps in senders' retries.
- Memory grew 1.26 times from the second minute to the last. The largest step came when a node's threads rose from 52 to 96. We suspect their heaps and the directories of open packs, and have not looked.
- A third of the nodes' time is in the kernel, much of it in copying and clearing pages for 185 kB of files a batch. Six plain copies would be 145 kB. The codec is no longer among the leading functions.

## What we guessed wrong

We took the 66 GiB for garbage. The reference catalogs took 39 GB before the first visit, and three copies of the rows take about 19 more. At the end there were 62 GB.
