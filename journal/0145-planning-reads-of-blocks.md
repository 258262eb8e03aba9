# Look-ups and small matches, from end to end

**The problem.** With a table of ids in every segment, one id among 100 million rows still took 139 ms. A profile showed hardly any of that in the store, and about 30% in switching threads.
The planner expected every row to come back, so it sent a request for each cell or two of the 778.

These are milliseconds of processor time through `search`, from `bench/blocks.py ids` or a loop over the same calls. Ids have nothing to do with positions. The rows were measured at different times, and are good to about a third.

| | one id | 1,000 ids | a light curve among 10 million rows |
|---|--:|--:|--:|
| 9d90355 | 703 | 1,170 | 234 |
| blocks, with loads left uncompressed and so without tables | 453 | 1,953 | 84 |
| tables, with buckets of 32 entries stored in planes | 139 | 363 | 77 |
| a look-up is planned as returning about as many rows as it has ids | 87 | 344 | 48 |
| no `stat` for each read of blocks, a unit with no blocks ends at once, and ids are plain | 23 | 201 | 12 |

SQL took 39, 213 and 20, with its own crate unoptimised.

**1,000 ids miss the aim of 50 ms.** Each id is sought in each of about 800 segments, and those 800,000 probes into 300 MB of tables take over a third of the time. The rest goes on copying and filtering
1,000 cold blocks of each column, and on each unit's fixed costs. All of it is spread over cores, but the wait was not measured. Meeting the aim in processor time needs one table for many segments, and smaller checked units for plain columns.

A filter counts as a look-up if it has `=` or `IN` on the id, or on any integer that does not fit 16 bits. `flag = 0` therefore does not. A wrong guess only makes a piece overflow and hand work back.

Skipping the `stat` is safe because every copied block is checked against an index that the pack's signed directory vouches for. Any failure goes the old way, which looks at the file and notes damage.

## A small match

The planner and a node's turns now count about two blocks of a right segment for each left row, where they counted all of it. These are 135 rows against 200,000 and 20 million.

| | 9d90355 | now | ratio now |
|---|---|---|--:|
| `match`, rows from one detector | 1.7 and 4.0 | 1.3 and 2.7 | 2.1 |
| `match`, rows from all over the field | 1.5 and 38.1 | 1.9 and 4.6 | 2.4 |
| `ingest` with that match, one detector | not measured | 2.2 and 3.2 | 1.46 |
| `ingest` with that match, all over | not measured | 3.3 and 4.9 | 1.50 |

The match alone misses the aim of 1.5. In the dense field nearly every row needs a block of its own, which is 32 KB of cold memory, and the thin field stays in the processor's cache.

## The two thresholds

Both were guesses, and both stay. These are the least of 11 matches with the field of 20 million rows, which has about 20,000 blocks.

| left rows | share of blocks, by arithmetic | always by blocks | finding the blocks, then reading all | reading all |
|--:|--:|--:|--:|--:|
| 1,000 | 5% | 13 | 45 | 44 |
| 5,000 | 23% | 36 | 63 | 56 |
| 10,000 | 40% | 61 | 68 | 66 |
| 20,000 | 64% | 96 | 71 | 77 |
| 300,000 | all | 343 | 235 | 205 |

Blocks win up to between 40% and 64%, so a half is right. Finding the blocks costs about 100 ns a left row and checking a row 2.2 ns, so one probe is worth about 45 rows, where the code says 64.

## Casts

The sieve used to give up if the stored type was not the compared one. It now casts each constant to the stored type, and lets the neighbouring values through if that rounded it.
The same rule serves a 32-bit column beside a 64-bit constant, and a segment from before or after its column was widened.
