# Columns are cut into blocks, and a read chooses among them

**The problem.** A match checksummed every column that it touched, whole, so a visit of 135 rows took 0.5, 3 and 13 ms against
0.05, 1 and 5 million rows. Each column was also an Arrow stream with 390 bytes of framing, so seven rows of 1,000 columns took 397 KB.

## What was built

A pack has format 4. A column is its blocks of 1,024 rows, and then an index with each block's checksum and its least and greatest values.
The pack's directory has the index's checksum, and is signed with the pack's name. So a block is sound only in its own place.
A column of one block has no index, and costs about 12 bytes in the directory and up to 7 of padding.

A run chooses blocks by its slice's keys and rows, by its region, by its filters' comparisons with constants, and by nearness to the left rows.
It copies those blocks end to end and checks the copies, so no search touches an unchecked byte. If it wants more than half of the blocks, it reads the whole column in place, as before.

## Options

| where the blocks' index is | why, or why not |
|---|---|
| in the pack's directory | not built. Opening a pack would read the index of every column of every segment, so a first read would again cost what the pack holds |
| **at the end of its column** | it is read once for each open pack, and only for the columns that are used. The scrub and the sweep still see a column as bytes with one checksum |

| how chosen blocks are used | why, or why not |
|---|---|
| in place, with only some ranges checked | not built. The join's binary search would cross unchecked bytes, and each block would be checked again afterwards |
| **copied end to end** | the join is unchanged, and a copy is checked once. A run must map its rows back to the segment's when it hands work back |

The sizes of blocks were compared with the codec of [0141](0141-block-codecs.md), in bytes a row, before the table of [0142](0142-finding-ids.md) was added.

| rows in a block | Hipparcos | Gaia | detections |
|--:|--:|--:|--:|
| 256 | 72.3 | 41.0 | 35.3 |
| **1,024** | 63.7 | 39.5 | 34.4 |
| 4,096 | 60.7 | 39.1 | 34.1 |

Going to 4,096 saves 1 to 5%, and would make a small read touch four times as many bytes. Going to 256 costs 3 to 14%. The match was timed only with 1,024.

## What a small match costs

This is 100 rows against one segment at 1″, in milliseconds of the thread's processor time, from `measure_a_small_match_in_fields_of_many_sizes` in `crates/query/tests/blocks.rs`.
Each figure is the median of three, taken in turn. The store was in memory, store and query were at optimisation level 1, and the machine's load was over 300.
"Whole" is the new format read as the old one was, and not the old build.

| rows in the field | plain, whole | plain, by blocks | compressed, whole | compressed, by blocks | values read, whole and by blocks |
|--:|--:|--:|--:|--:|---|
| 200,000 | 0.21 | 0.36 | 0.72 | 0.49 | 800,400 and 349,840 |
| 1,000,000 | 2.48 | 0.84 | 3.95 | 0.57 | 4,000,400 and 401,808 |
| 5,000,000 | 13.1 | 0.39 | 49.3 | 0.49 | 20,000,400 and 418,192 |

An earlier run gave 0.34, 0.50 and 0.73 for plain blocks, and 0.50, 0.65 and 1.77 for compressed ones, when dense keys were still compressed.
So the times are noisy by a factor of two, and the counts are the evidence: 25 times the rows cost 1.2 times the values. A field of 20 million rows was not run.
At 200,000 rows the visit wants 43% of the blocks, and copying those is slower than checking all of them in place. The limit of a half is probably too high for plain columns.

| shape | before | now |
|---|--:|--:|
| 7 rows of 1,000 columns and the store's own two, whose values take 28.2 KB | 397 KB (of 8-byte values) | 43.1 KB; 0.4 ms to write and 0.25 ms to read |
| 55 rows of 108 columns and those two, whose values take 25.3 KB | not measured | 27.1 KB, or 22.2 KB compressed; 0.04 ms each way when plain |

## Wrong guesses

- Filters on times chose no blocks at first. A float is compared as `canonical(mjd) >= canonical(CAST(10 AS DOUBLE))`, and nothing folds those constants. The sieve now sees through both.
  It still does not see through a cast of the column, so a 32-bit column that is compared with a 64-bit constant reads every block.
- Whether a left side is small was first judged by all its rows. A region or a filter leaves few rows selected in whole blocks, so those matches read the whole right side. Only selected rows count now.
- The same values gave other bytes at first, because the recorded size of a copy counted text that lay under nulls. The first remedy also took off the size of an idle null buffer, which Arrow had never counted.

## Older packs

`earlier.rs` reads the directories of formats 2 and 3. A sweep rewrites such a pack one column at a time, and decodes each new column and compares it before the old pack goes.
The folder's label becomes `disk-v4` before it takes its first new pack, so that an older release refuses it.
