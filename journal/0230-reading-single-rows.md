# A match reads the rows near its own, and not their blocks

## The problem

A broker's batch took 349 ms of the nodes' time. Each of its 400 rows finds about one row in each of 22 catalogs, and each pair cost the decoding of 1,024 values in each of up to 99 columns.
Filters, versions and the sizes of text were also worked out for whole blocks. A light curve with 110 columns paid in the same way.

The floor is the memory that must be checked. A compressed block of floats is about 3 KB, or 0.3 µs from cold memory, where decoding it took 3 to 5 µs.

## The options

| option | why, or why not |
|---|---|
| a cache of decoded blocks | not built. A broker's fields change every few seconds, and a node has 4 GiB |
| smaller blocks | not built. [0140](0140-blocks.md) found that 256 rows cost 3 to 14% more disk, and they would gain only four times |
| a new codec with random access | not needed. A plane of bytes that is raw, repeated or bit-packed already has each value at a known place |
| take the output columns after the join | not built. Filters, versions, ranks and the sizes of text would each have needed their own change |
| **choose rows by their keys before the join** | everything after that sees a small run, and needed no change |

So a read names a `Selection`, which is blocks or rows. A match reads the keys of the near blocks, lists the rows in its windows, and reads only those of every other column.
It gives up when they look like being over a quarter of the rows. A left run is narrowed in the same way after its filters and its region.
A block is still copied and checked whole before any value is picked from it. Planes that zstd has compressed, numbers stored as steps and the lengths of text are still decoded whole.

Two things changed on the disk. Plain numbers have a checksum for each 256 rows. Bits for nulls and flags go to zstd only if nearly all their bytes are alike, since they are read for every value.

A look-up by id now gets the very rows from the table of ids, where it got blocks and filtered them.

## What it gained

These are medians in milliseconds of processor time, through Python with an embedded store. The two builds ran at the same time on the same two cores of a very busy machine, so only the ratios mean much.

| | before | after |
|---|--:|--:|
| 1,000 targets at 10", against 25 million rows | 26.4 | 15.3 |
| 1,000 ids among those | 115 | 86 |
| one id | 10.0 | 8.8 |
| 135 rows from all over a field of 200,000 rows | 5.0 | 4.5 |
| the same in a field of 20 million | 8.9 | 8.2 |
| a sparse field with 585 pairs | 2.8 | 3.0 |

**The dense field still takes 1.8 times as long as the thin one,** where the aim is 1.5. Reading is no longer why. The visit touches dozens of cells and not one, and each is cut, planned and opened by itself.
The sparse field's time is mostly that of any call: switching threads, and Python.

The broker ran on both builds at once, with `--local-nodes 10 --seed 122 --seconds 15 --batches-per-second 6`. A batch took 225 ms on the nodes before, and 129 after, with the idle work of ten nodes in both.
Those fields are sparse, and the later build also has cheaper calls. One run of 45 s at the full rate, with single rows but without those calls, reached the galactic plane and took 114 ms.
Its four cores could not keep up, so its waits mean nothing.

One copy of Hipparcos and of Gaia still takes 1.19 and 1.22 times Parquet.

These are the least of five waits in milliseconds, for the store of 25 million rows. SQL's crate was not optimised, and the command opens the store each time.

| | `search` | SQL | TAP | the command |
|---|--:|--:|--:|--:|
| one id | 7 | 22 | 25 | 78 |
| 1,000 ids | 63 | 109 | 178 | 315 |

**The aims against SciPy are missed, and nothing here was meant to help them.** In one round with 8 million rows on four shared cores, the stored join was 6.5 times as fast, where the aim is 15.
The sparse field waited 13.6 ms against 1.4. Each of its hand-overs between threads waited for a core, so that needs a quiet machine.

## What went wrong

- **Picking slowed a stored join** whose left side had an eighth of the right side's rows. With only ids to return, it added a second sweep and saved no decoding: `rows_near` and the copies were about a seventh of that profile.
  The least ratio of rows to probes now runs from 256, for ids alone, down to 8 for four other columns or more. Those numbers come from arithmetic, and were not tuned.
- **The same values gave other bytes.** A quicker way to build and to measure an array of numbers kept and counted an idle buffer of nulls, which Arrow drops. The test from 0140 caught it again.
- The test that compares blocks with whole columns began to fail, because its reader of whole columns now picked rows too. It now counts the whole column, as a node that had fetched it would.

## What is left

The keys are still read a block at a time, which is 8 KB for each left row. In the broker's profile the match is now a fifth of all servers' time. Narrowing and widening numbers for the wire are 12%, and merges 9%.
A thousand ids are still sought in every segment. A self-match still decodes every row's place, and a join with all columns decodes whole columns.
