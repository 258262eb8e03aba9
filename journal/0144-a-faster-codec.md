# Making compression cheap enough for loads

**The problem.** Encoding took 15 to 19 ns a value, which is about 100 ns for a narrow row. A whole load takes 150 to 200 ns a row, and was to get no slower.

| change | why |
|---|---|
| a plane keeps only the bits that it uses | the top plane of nearly every block has a few random bits, and went to zstd only to lose the others |
| zstd gets a plane only if 128 of its bytes suggest that it will save over a bit a value | every byte of every plane was counted |
| one block decides whether a column is compressed | four were encoded twice |
| the table of ids is built by a counting sort | it sorted a word for each row |
| the loops are compiled for AVX2 too | `digits` and `ordinals` were 13% and 11% of a load of Hipparcos, with a branch or a call for each value |

The first four were made together, and their gains were not measured one by one. With them, Hipparcos took 66.3 bytes a row as a catalog, where the earlier codec took 66.8 for it as one segment.

## The result

Times on this machine varied by half from one run to the next, even in processor time. Running old and new **at the same time on the same core** made their ratio steady to a few percent. These are three such runs, in milliseconds.

| | 9d90355 | now | ratio |
|---|---|---|---|
| loading 2 million narrow rows | 331, 278, 309 | 393, 314, 342 | 1.11 to 1.19 |
| loading Hipparcos | 72, 77, 77 | 99, 104, 107 | 1.35 to 1.38 |
| all pairs of two catalogs of 4 million | 233, 181, 183 | 237, 188, 198 | 1.02 to 1.08 |
| counting those | 140, 138, 135 | 142, 138, 138 | 1.00 to 1.02 |
| a self-match | 169, 182, 138 | 209, 222, 172 | 1.22 to 1.25 |

**Loading is slower, so that aim is missed.** The stores were in memory, where writing a fifth of the bytes saves little. What is left for Hipparcos is mostly zstd building a Huffman table for each plane of 1,024 bytes.
A table shared by a column's blocks is the next thing to try. In one noisier run, a small catalog of Gaia loaded in 119 ms against 77, and reading all of either catalog took 1.7 to 1.9 times as long.

A batch of 55 rows and 110 columns takes 3.5 ms to ingest and 3.8 ms to search, against 4.0 and 4.2, in one run each. Its columns are not compressed and have no index, so nothing was changed for it.

`bench/blocks.py` replaces the example `block_costs`, `bench/block_tables.py` and the ignored test that [0140](0140-blocks.md) and [0141](0141-block-codecs.md) name.
