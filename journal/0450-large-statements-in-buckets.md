# Large statements in buckets

Four large statements took [5 to 30 times as long as in DuckDB](0341-large-statements-on-a-release-build.md), where the aim is twice. The profiles showed three causes.
The gateway's part ran on one core. The sort spent 72% of its time merging. And groups and joins used one hash table of millions of rows, which misses the cache at every row.

The floor is the time to read the rows and write the answer. For the two columns of the sort, that is 0.5 to 0.6 s on six cores, and 2 s of processor time.

## The design

All three operators now divide their rows into as many as 256 buckets (`query/src/pace/buckets.rs`). A bucket about fits a core's cache, and several are worked on at once.
Its blocks stay in memory while the statement has used less than half of its allowance, and go to a scratch file after that. So spilling and using many cores are one mechanism.
Results are taken in the order of the buckets, so they do not depend on which thread was quicker.

- **A sort** waits for all its rows, and takes the buckets' bounds from a sample. A sample of the first rows would save a pass, but rows come in the order of the sky, so it would be useless for `ORDER BY dec`.
  A bound is a key and a row's number, so even equal keys can be divided. Within a bucket, each row becomes one 128-bit number, with twelve bytes of its key and its place. Nothing is merged.
  Keys that are lists, structs, dictionaries or views are still sorted by DataFusion.
- **Groups** are divided by a hash, and DataFusion merges each bucket. If few groups come again and again, that would store every row where one table holds little.
  So one key in 256 is watched, and if keys repeat, the rows go through one table as before.
- **A join** was already divided if its left side did not fit in memory. It now also is above 524,288 left rows. Its right side may be a whole catalog, so that is taken in rounds of twice the left side's size.
  This also lets a join answer whose right side is larger than its share of the disk. Joins that must remember which left rows were matched take one round, and are divided only if they do not fit.

DataFusion's own way to use more cores is more partitions, which we did not build. It would change the shape of every plan, and the planning onto cells and the pacing count on one partition. Its sort would still end in one merge.

## What each step gained

These are `python -m bench.statements`' statements, in an embedded store, with 1 GiB for each program. Each cell has the wait and then the processor time, in seconds.
They are single runs on six cores of a busy machine, with our crates at `opt-level` 2. The first column is from the earlier entry, on a release build.

| statement | before | buckets | the second step | DuckDB |
|---|--:|--:|--:|--:|
| 7.4 million pairs joined to 30 and 10 million rows | 6.8 to 8.0 | 3.8, 7.4 | 1.7, 4.7 | 1.2, 5.1 |
| `count(DISTINCT id)` of 30 million | 9.8 to 12.2 | 1.4, 4.7 | 0.9, 2.7 | 0.8, 2.9 |
| a sort of 30 million by two keys | 50 to 78 | 3.1, 8.6 | 2.4, 6.7 | 2.1, 7.6 |
| those pairs grouped by their left id | 1.3 to 2.4 | 0.43, 1.3 | 0.46, 1.3 | 0.30, 0.9 |

The second step made one change for each of the first three statements.

- **The join.** At first, a left side that fitted kept its one table, and all threads looked rows up in it. That needs no disk, but building the table left five cores idle for a second, and look-ups took 28% of the processor time.
  Rounds of buckets replaced it. It is kept on the branch `design/shared-join-table`.
- **The count.** A third of the time went to the nodes' dropping repeats from each piece, which had none. A stage without aggregates now stops trying if 99% of its first 16,384 rows differ.
  The price, not measured, is more rows on the network if a piece repeats itself only after that. Stages with aggregates [cannot do this yet](bugs/grouped_percentile_panics.md).
- **The sort.** We expected the sorting itself to lead the profile. It took 11%, and finding each row's bucket took 23%, because the compiler made a branch of the binary search. Each step of the search is now taken for 512 rows at once.

In three more runs, in turns with DuckDB, the waits were 1.1 to 1.3, 1.4 to 1.5, 1.1 to 1.3 and 1.6 to 1.8 times DuckDB's.
Three later runs, with that day's other changes and a load of 105 on the machine's 32 cores, gave 1.7 to 2.03, 1.7 to 1.9, 1.2 to 1.7 and 1.6 to 1.8. So 23 of 24 met the aim, some narrowly. The answers always agreed.
No release build was timed, and no quiet machine.

## What went wrong

Narrow tests hid a fault. With 8 MiB for the statement, sorting 20,000 rows of 600 columns went from 1.5 s to over 20 s. A chunk had about as many rows as there were buckets, so each block had a row or so, and its own copy of the schema.
Wide rows are now gathered in chunks of up to 4 MiB, and a block on disk has no schema. That sort now takes 4.7 s, which is **still three times as long as before**. With the default memory it takes 0.8 s, against 0.6.
