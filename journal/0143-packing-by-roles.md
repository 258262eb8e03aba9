# The gateway says how a segment is stored, and a merge compresses as it goes

**The problem.** A node took low priority to mean a load, and guessed from their values which columns were keys, positions and ids.
An embedded store has no low priority. So through Python, Hipparcos still took 345 bytes a row after [0141](0141-block-codecs.md), and 1,000 ids among 100 million rows
took 1,950 ms, against 1,170 on 9d90355. The store's own measurements had shown neither.

## Who decides

A stage and a copy now carry a `Packing` for each segment, made by `Layout::compressed`. It is for each segment because one request of a restore or of a repair mixes catalogs and shapes.
It only affects size and speed, so a node need not check it.

The plan was to compress whatever is not a visit. But any batch of up to a million rows counts as a visit, and a catalog that arrives as one such batch is never merged.
So a batch that asks for no matches is also compressed if it creates its catalog or has 200,000 rows. That number is a guess.
A sweep that converts an old pack knows no layout, and still guesses the roles.

## Integer ids stay plain

Every match returns ids. With them compressed, all pairs of two catalogs of 4 million rows took 365 ms against 284 on 9d90355, in runs one after the other.
Most of the difference was in `memset` and `memmove`, which is the cost of a second copy in memory, so a faster codec would not have removed it.

| ids | Hipparcos, in Parquets | Gaia | four random columns | all pairs, against 9d90355 |
|---|--:|--:|--:|--:|
| compressed | 1.09 | 1.11 | 1.78 | about 1.3 |
| **plain** | 1.19 | 1.22 | 2.04 | 1.02, 1.04, 1.08 |

The first is the parent of the commit "store: keep integer ids plain". A row's place is still compressed, and self-matches and nearest matches decode it for every row.
A self-match takes 1.22 to 1.25 times as long as on 9d90355, which misses the aim of 1.1. Plain places would put Gaia over 1.3 Parquets, by arithmetic.
The remedy is to read places only for rows that tie, and is not built.

## Merges

A merge held all its old rows and all its new ones, and compressed them on the threads that write visits. It now reads about 4 MiB of columns at a time from the store, and encodes each new column
at once, on a chore thread. Only compressed bytes wait for the disk. A segment that has to be fetched from another node is still held whole.
A read can now fail in the middle of a recipe. That must not mark its segments as unmergeable, so `Merging` tells the two kinds of failure apart.

## Looking for wrong answers

Reading how blocks meet log segments, changed columns and mixed versions turned up none. `tests/test_blocks.py` now asks random conditions, look-ups and small matches of such a catalog
at three versions, embedded and in a cluster, and it passed at its first run.
