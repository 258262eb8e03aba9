# Loading and reading FITS waited for memory

The sky and the method are those of [0330](0330-slower-than-the-release.md). The machine was very busy, so these figures are rough.

## Loading

A profile of loading 27 million rows had 13% in sorting keys, 12% in gathering columns into that order, 14% in the kernel's fresh pages and 2.6% in checking positions.

| seconds of processor time | two rounds |
|---|--:|
| before | 9.6, 10.8 |
| a radix sort, and no copy of positions that are already as they will be stored | 9.4, 9.4 |
| also chunks that grow by a 64th of what has come, and not by an eighth | 8.7, 7.6 |

We expected the radix sort to be three times as fast as comparing. It is not, for its scattered writes miss the cache. Alone, in nanoseconds a word:

| words | 600 | 5,000 | 40,000 | 200,000 | 1,000,000 |
|---|--:|--:|--:|--:|--:|
| comparing | 13 | 16 | 20 | 42 | 24 |
| radix | 11 | 10 | 16 | 39 | 31 |

So it is used only below 262,144 words. The size of a chunk mattered more. The price is up to about 330 more runs for each cell to gather from, however large the table is.
We did not time a very wide table, whose batches of 8 MiB make its early chunks larger anyway.

## FITS

Reading a million rows of ten columns from FITS_LDAC had 17% in going through each 4 MiB of rows once for every column, and more in building strings one at a time.
Now all columns are taken from 24 KiB of rows at a time, the test for nulls has no early exit, and text is checked as UTF-8 once for a whole batch. These three were timed only together.

| milliseconds | processor time, median | the shortest wait |
|---|--:|--:|
| before | 208 | 97 |
| after | 167 | 87 |
| astropy's `Table.read` | 68 | 73 |

**That is still slower than astropy.** Ours is the call of `bench/readers.py`, which also uploads the table and counts each column in SQL, here with that crate unoptimised.
astropy leaves the rows as the file has them, big-endian and side by side, and we must turn them into columns.
