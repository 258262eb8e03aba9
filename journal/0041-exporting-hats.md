# Exporting HATS

## The problem

HATS wants one file for each cell, sorted by key, and a second set of files for the margins. A search gives
its rows in no order, the store's tiling is shared by all catalogs, and a catalog need not fit in memory.

## The choice

The client counts the rows of each face at one version, and of the quarters of any cell that has too many.
That gives the tiling before a row is fetched. It then searches one partition at a time, and sorts it. If a
partition's rows pass 256 MiB it lets them go and reads its quarters instead, down to a single key, which
needs no sorting. So neither wide rows nor a crowd can take more. Nothing was added to the protocol.

The margins come from the same pass. `margin_copies` says which cells want each sorted batch's rows, and
those wait in one unlinked file. Batches come in order of key, so each margin is sorted already.

Only this was built. Two others were set aside on paper:

- One stream of the whole catalog, dealt into files and sorted afterwards, writes every row twice.
- Copying the store's own margins ties the export to the store's tiling and width.

## What was measured

From an embedded store in memory-backed files, on a busy 32-core machine, one run each:

| export | rows | time | peak memory, less mapped files |
|---|---|---|---|
| infrared | 14.0 million | 2.7 s | 232 MB |
| optical, 99 partitions | 40.1 million | 7.1 s | 251 MB |
| optical, a whole face to a partition | 40.1 million | 8.1 s | 858 MB |
| optical, as one unsorted Parquet file | 40.1 million | 1.2 s | not measured |

Partitions are written one after another, which is probably most of the gap to the plain file.
The optical margin at 10" had 77,502 rows, or 0.19%.

LSDB 0.11.1 found exactly our pairs in the exports: 9,862,026 between those two catalogs at 1", and 95,134
between Gaia and Hipparcos at 2".

## What surprised us

- With the margins of empty cells left out on purpose, LSDB still found every pair of the test's crowds. Only
  a test of three pairs that reach into empty faces noticed.
- The first figure for memory was 2.1 GB, and grew with the catalog. It counted the store's mapped segments.
- `hats-import` 0.11.1 refuses to build an index with the Dask that it installs on Python 3.11. So the tested
  collection has a margin and a thumbnail, but no index.
