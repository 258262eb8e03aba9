# The bytes of a night, and fewer of them at its peak

## The problem

Ten nodes on one disk play the night at a p99 of about 100 ms with their data in memory, and of 127 ms to 16 s on a virtual disk. One run wrote about 35 GB, for a night whose rows are 1.6 GB.

We followed one run of release 0.5, by listing the nodes' files every few seconds. It had only six cores, so it took longer and merged more than it would on 32.

| | GB | three copies of the rows as they were sent |
|---|--:|--:|
| the sky, 27 million rows | 3.9 | 3.2 |
| three earlier nights, 120 million rows, and merging beside them | 23 | 14.4 |
| the night, 40 million rows, and merging beside it | 9.6 | 4.8 |
| merging and sweeping in the next minute | 15 | |

So **most of the 35 GB are the three earlier nights,** which are loaded at the full size of a visit. Nodes now count their bytes by kind of work, and a night of 500 visits gave this.

| | MB | |
|---|--:|---|
| visits | 3,633 | 56 bytes for each row and copy: its own 40, a key and a place. The rest is margins and repeats |
| merges | 376 | up to 10 MB/s on each node, whatever else goes on. That is 3.6 GB in a night, if there are cores for it |
| copies by the steward | 113 | |
| sweeps, which rewrite files that are partly dead | 21 | |

Nothing else matters. The ledger's bytes look large in `/proc/PID/io`, but that counts whole large folios, and the device's counter is lower than the sum. The night discarded about 0.1 GB.
A visit makes about seven files, each with two syncs, and the ledger adds five. The mean file has about a megabyte.

The run through the bulge brings 5.2 million rows a second, which is 870 MB/s in three copies, and merging adds 100. A disk that takes less than that falls behind for the four seconds of the run, and that backlog is the p99.

## What was changed

**Visits are trimmed.** A visit's numbers use few of their bits: its ids and places are close together, its keys are in order, and its positions share their leading digits. The store's block codec already removes those bits, and only its zstd stage is slow.
So a node now codes a delivery's numbers without zstd, including its keys and positions, which a merged segment keeps plain. A row takes 34 bytes. The format is unchanged.

**Upkeep pauses at a peak.** A node keeps two averages of how many of the visits' writes are under way, over half a second and over fifteen. When the first is twice the second, merges and sweeps pause for five seconds, at most once in ten.
One measure covers more visits, larger visits and a slower disk. A steady load is no peak, so merging still keeps up with a camera, and a merge that is pressing never pauses.

## What each gains

A real disk here is different in every run, so we pretended one: a preloaded library made each sync of all twenty servers take its turn, for 0.2 ms and its bytes at 200 MB/s. The night had 500 visits in 36 s at 0.4 of the usual size, on six cores of a busy machine.
Each row is one run on the same seed. The last was checked, and every answer was right.

| | MB written | of visits | of merges | p50, ms | p99, ms | nodes' processor time for a visit, ms |
|---|--:|--:|--:|--:|--:|--:|
| release 0.5 | 1,799 | | | 26 | 3,391 | 43, fully optimised |
| with [one budget for repeats](0850-one-budget-for-repeats.md) | 1,682 | 1,380 | 186 | 30 | 2,428 | 47 |
| and trimmed visits | 1,113 | 818 | 220 | 26 | **245** | 48 |
| and pauses | 948 | 818 | 78 | 32 | **199** | 49 |

The p99 falls so far because this disk's speed lies between the old peak and the new. **A disk that is slower still, or that stands still, will still miss the target.** The peak of the full night is now about 530 MB/s.
Trimming costs about as much processor time as the kernel saves on the page cache. Queries of tonight's rows must now decode them, which did not show: they computed for 2.3 s in a night without trimming, and 2.2 s with it.

## Not built

| | why not |
|---|---|
| One sync for a file, in place of two | ext4, XFS and btrfs do keep a new file's name once the file is synced, but POSIX does not promise it. At a megabyte for each file, the bytes cost far more than the second sync |
| A log to append to | The same: it saves syncs, and no bytes |
| Trimming once, on the first node | The copies would wait for it, and would store bytes that they had not checked |
| Storing no keys | They are now about 4 of the 34 bytes, and every reader would have to work them out |
| Counting visits' bytes against merging's 10 MB/s | A camera's steady load would leave merging nothing |
| The steward leaving out nodes that are at a peak | It would hear of a peak of four seconds when half of it was over |

## Wrong guesses

- That merges of crowded cells, which do not rest, made the peak. A night after three earlier ones had none.
- That threads of low priority hold up a visit's. With two of them spinning on its core, a thread woke after 0.13 ms, against 0.11 alone.
