# Bringing a moving join under one and a half plain ones

## The problem

With motions like Gaia's, a join of 3 million rows with 3 million took 1.68 times the processor time of a plain one in a release build, and 1.7 to 1.9 in a development build. The aim is 1.5.
[We had concluded](0203-what-a-moving-join-costs.md) that the profile was flat, and that the four extra columns used up the whole allowance. Both conclusions were wrong.

## What was changed

The machine was so busy that the same run varied by 30%. So each gain comes from the samples of `perf` in the functions concerned, or from a small program that runs only the geometry. The whole join took about 390 ms.

| change | before | after |
|---|--:|--:|
| The loop that works out each row's leeway was meant to use vectors, but its machine code was scalar. It is now five loops that each do one thing, and the test that keys are sorted uses vectors too. | 27 to 36 ms | 16 ms |
| Candidates are gathered a column at a time, straight into the arrays that are measured. The kind of limit and of epoch is decided once for 64 pairs, and pairs are kept with no branch. | 60 ms | 30 ms, with the next change |
| If a segment's outline shows that all its rows have one epoch, a single row is read. So two of the four extra columns are neither decoded nor gathered. This needs an epoch that was always declared, because outlines say nothing of nulls. | 4 ms to decode | not in the profile |
| Choosing the blocks in reach is skipped if the probing rows span most of them. | 11 ms | 9 ms |
| That choice is now as fine as the wanted blocks call for, and not the whole segment's. | | not measured alone |

**What did not help.** We widened the first class from 0.5" to 1", so that a fifth as many rows would be copied. The sweep then took longer, and the whole gained nothing that we could see.
The fourth change gained less than we expected, probably because most of that time is spent on neighbouring cells.

## The result

These are three runs of `python -m bench.astrometry speed` and of `night`, at a load of 70 to 105 on 32 cores. The crates `sky`, `query` and `store` were at opt-level 3, and our others at 2.
A full release build was not timed.

| | run 1 | run 2 | run 3 | aim |
|---|--:|--:|--:|--:|
| whole catalogs at an epoch, over plain | 1.34 | 1.40 | 1.36 | 1.5 |
| one visit at an epoch, over plain | 1.37 | 1.34 | 1.30 | 1.5 |
| the p99 of 300 visits in turn on five nodes, with an epoch over without | 1.20 | 1.39 | 1.29 | 1.5 |
| NWAY's processor time over ours | 63 | 78 | 71 | 20 |

The first row compares the least of five times. Medians of eleven gave 1.42, 1.48 and 1.53, so there is little to spare. Other work slows the moving join more, perhaps because it reads more memory.

Catalogs that declare nothing were timed alternately with `9d90355`, built with the same settings, in an embedded store. These are milliseconds of processor time in three runs.

| | `9d90355` | now |
|---|---|---|
| ingest 6 million rows | 1,311, 1,162, 1,235 | 1,297, 1,286, 1,239 |
| join 3 million with 3 million | 242, 238, 257 | 200, 195, 182 |
| join a visit of 10,000 | 12.2, 8.7, 10.4 | 7.3, 5.8, 5.2 |
| ingest that visit with a receipt | 19.1, 17.8, 16.9 | 15.2, 14.7, 14.3 |

## What is left

A match within 5 sigma takes 2.7 times the plain join, because its test is still scalar. [The bound that passes over far candidates](0340-sigma-in-a-dense-field.md) is now in use.
With 80,000 rows on each side in a square of 300", the nearest partner within 3 sigma takes 0.2 s if all errors are 0.5". With log-normal errors it takes 8.8 s, for it goes through all 7 million pairs.
