# Sorts, groups and joins on disk

Joining 9.5 million saved pairs back to their catalogs was refused for want of memory, and so were a sort and a `count(DISTINCT)` of 30 million rows.
Spilling had been switched off, because DataFusion's files have no checksums and so a bad disk could change an answer.

## The files

DataFusion 55 takes a factory for its files. Ours are nameless scratch files with a checksum for each block, charged to the user's share of `--upload-disk` 2 MiB at a time.

A sort takes memory until it is refused, which would leave none for the operators beside it. So an operator that can spill may hold only two thirds of what is left.
Every sort also sets 10 MB aside by default, however small it is. That is now 1 MiB at most.

## Joins

DataFusion's hash join does not spill.

- **Its sort-merge join, chosen by the planner.** The estimates lean low on purpose, so a wrong guess would still be refused. It is also a second join, with its own handling of filters and nulls, which the random
  statements have never checked. And sorting 30 million rows alone takes twice as long as the whole join below. Not built.
- **Divide both sides by a hash of the keys, once the held side proves too large.** Chosen (`query/src/pace/buckets.rs`). The pacing already reads that side first. Each pair of buckets goes through the same hash join as before.

The planner removes a sort if a join keeps the order of its right side, and dividing does not keep it. So such a join's rows are sorted again. A limit that was pushed into the join is applied again too.

## Few keys

The keys of a small side were already sent to the nodes, but as a last step, after every block had been read. They are now the scan's own filter, so the index of ids chooses the blocks.
For 20 keys among 30 million rows that took 0.05 s of processor time. With the key written as `id + 0`, which still goes the old way, it took 1.97 s.

## Against DuckDB

An embedded store and DuckDB each had 1 GiB and the same four cores. This is one run, on a machine that was heavily loaded, of a development build in which DataFusion is optimised and our own crates hardly are.
DuckDB read Parquet. The answers agreed, as far as they were compared: the aggregates' values, and the sort's length and last row.

| statement | Skyweave: wait, processor | DuckDB: wait, processor |
|---|--:|--:|
| 9.5 million pairs joined to catalogs of 30 and 10 million | 15.4 s, 12.4 s | 6.1 s, 9.3 s |
| `count(DISTINCT id)` of 30 million | 14.9 s, 15.7 s | 1.6 s, 4.0 s |
| a sort of 30 million | 29.2 s, 26.8 s | 4.3 s, 7.8 s |
| 8 million groups | 11.2 s, 14.6 s | 3.3 s, 6.5 s |

The aim was twice DuckDB's wait, and **it is missed**: the waits are 2.5 to 9 times as long. The gateway's part of a statement runs on one core, and DataFusion spills groups by sorting them.
Dividing groups into buckets, as joins are, and running several buckets at once would be the next step. Neither was tried.

## What was checked

455 random statements ran on a cluster whose statements had 1 MiB each. None was answered wrongly, and 13 were refused for want of memory, some of them plain sorts and groups.
At that size one batch can be most of the allowance, which is the likely cause. With 8 MiB, 13 statements over tables of 400,000 rows all spill and agree with DuckDB.
A night's waits beside a spilling statement were not measured.
