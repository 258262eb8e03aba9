# What had become slower than the release on one machine

**The problem.** A sparse field had been timed at 13.6 ms, where the SciPy script takes 1.4, and a self-match at 1.23 times the release `9d90355`.
We guessed that the field was slow because blocks are decoded for each query.

**Method.** The sky is that of `bench/peers` with a new seed, 7: 20 million rows by 7 million, in an embedded store in memory (tmpfs), through Python, on 8 cores.
The release is a true release build. The others are optimised, but incremental and with 64 units of code generation, so the comparison favours the release.
Figures are milliseconds of processor time. Each answer's count and a sum of its left ids were the same in every build.
The machine's load went from 5 to over 500 during the work, which moved processor times by a third. Only builds that took turns call by call can be compared closely.

| before any change, one after the other | release | `f4d1fe7d` |
|---|--:|--:|
| load both catalogs | 11,151 | 10,276 |
| all pairs | 1,083 | 1,026 |
| a field at the galactic centre | 244 | 233 |
| a sparse field | 5.2 | 4.7 |
| a cone of 188 rows | 3.8 | 3.4 |
| a cone of 1.5 million rows | 62 | **76** |
| `mag < 12` over the whole catalog | 430 | **680** |
| a self-match | 1,318 | **1,646** |
| nearest | 1,510 | **1,875** |
| 1,000 ids | 441 | 82 |
| a visit of 40,000 rows | 33 | 31 |

**The guess was wrong.** The sparse field was no slower than in the release, and decodes nothing, for ids and positions are plain. We did not reproduce the 13.6 ms.
Four other calls were slower.

## Causes and changes

Each change touches different calls, so each row shows one change alone. The builds took turns call by call, and these are medians.
The last column still had the slower sweep of [0331](0331-searching-in-step.md), which was then taken out.

| call | cause | change | release | before | after |
|---|---|---|--:|--:|--:|
| a sparse field | `strace` showed three pins of the ledger for each query. Each woke a thread, and locked SQLite's file four times | A digest that the known state confirms needs no pin of its own. A pin is one transaction | 5.3 | 5.8 | 4.6 |
| a small cone | the same | the same | 3.7 | 3.2 | 2.7 |
| a self-match | Every row meets itself, and was told from itself by its place in its batch, which must be decoded | The same row of the same columns is skipped by its number. Places are decoded only when two rows share an id | 1,696 | 2,099 | 1,766 |
| nearest | Both sides' places were decoded, though only ties use them | They are read beforehand only for self-matches and mutual matches | 1,801 | 2,050 | 2,025 |
| `mag < 12` | The constant was made canonical as a column, so it was repeated for every row and normalised twice | It stays a constant | 447 | 678 | 671 |

The last two medians show no gain, and are of only five calls. Their least times went from 1,967 to 1,462 and from 632 to 528, and the functions that were removed had about a tenth of each profile.

## The landed build on a quiet machine

Later the machine fell quiet, and we timed what had landed. The queries took turns with the release call by call. The load and the visits ran once in each build.

| milliseconds of processor time | release | landed |
|---|--:|--:|
| load both catalogs | 12,561 | 9,391 |
| a visit of 40,000 rows | 41 | 37 |
| all pairs | 921 | 834 |
| a field at the galactic centre | 241 | 228 |
| a sparse field | 5.1 | 4.5 |
| a cone of 188 rows | 4.3 | 3.2 |
| a self-match | 1,345 | 1,343 |
| nearest | 1,486 | **1,613** |
| a cone of 1.5 million rows | 63 | **79** |
| `mag < 12` | 437 | **595** |
| 135 rows of one detector, against 200,000 and 20 million (`bench/blocks.py`) | 6.8 and 12.8 | 4.9 and 7.7 |
| the same from all over the field | 6.7 and 117.0 | 5.8 and 9.4 |

## What is left

- A scan of a compressed column is still slower than in the release, which stored it plain. About a tenth of it builds a Huffman table for each block, and more copies each block, widens it to 64 bits and narrows it again.
  One table for a whole column would be the next thing to try. The large cone has the same cause.
- A small query still pins twice, once to be prepared and once to run, and passes between threads about eight times. Waking threads is the largest item in its profile, and the join is under a twentieth.
  To beat SciPy it must be prepared, pinned and answered in one step on the caller's thread. We did not pin on that thread, because a locked ledger would then block a call past its timeout.
- A visit sorts, stages, commits and matches one after another, and matching is about two fifths of the wait. It could be matched while it is staged, as on a cluster. That was not built.
