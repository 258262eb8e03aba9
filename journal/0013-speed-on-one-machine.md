# Speed on one machine

## The bar

A hand-tuned SciPy script, on 20M by 7M rows and 8 cores: five times faster to load and join, five times
faster to join stored catalogs, and a durable visit no slower than its unstored one. Each figure below is
SciPy's time over ours, side by side in one run.

| state of the code | machine | load + full | full join | visit |
|---|---|--:|--:|--:|
| checks kept while a file is unchanged (0006) | idle EPYC, three runs | 7.0 / 7.7 / 7.4 | **2.2** / 11.8 / 7.8 | 1.30 / 1.66 / 1.29 |
| checks after every use | Xeon, median (worst) of five | 7.5 (5.7) | **2.2 (2.2)** | 1.05 (**0.85**) |
| + an answer's columns joined on every core | Xeon, of three | 7.6 (7.3) | **4.8 (4.7)** | 1.13 (1.09) |
| + CRC-32 for XXH3, columns side by side | Xeon, of three | 7.2 (7.1) | 6.4 (5.8) | 1.23 (1.21) |

## The bottlenecks, in the order found

1. **Not the join.** It took 0.10 s alone and 0.28 s in the benchmark. The rest was pyarrow joining our
   150 batches into one NumPy array, on one thread, in memory that had never been touched. That costs
   about 2 s a gigabyte on these virtual machines, and only when the allocator had none to reuse, which is
   why some runs showed 11.8 and others 2.2. `to_arrow()` now returns each column in one piece, copied on
   every core. Someone who never needs that pays about 15 ms for 5 million pairs.
2. **Checksums,** 30% of the join's CPU once they were checked after every use. XXH3 is built for SSE2
   unless the whole binary gives up older processors; CRC-32 picks its instructions at run time. Now 17%.
   The price is a 32-bit checksum for a 64-bit one.

Loading needed no tuning. Its profile is flat: 18% clearing new pages, 13% sorting, 7% gathering rows,
8% computing keys, 5% fingerprints.

## What is left

- A visit's 14 ms are 3.7 to read and sort, 3.3 to stage, 1.4 to commit and 3 to 5 to match, one after
  another. The match could overlap the two syncs.
- A field of 4,768 rows takes 2.2 ms to SciPy's 1.2. It checks whole cells to use a corner of them.
- The first join in a process shows 0.34 s, of which about 0.23 is pyarrow importing pandas.

## A wrong guess

That the kernel would decide this. Its first version was fast enough, and has not changed. Both real
losses were in moving bytes around it.
