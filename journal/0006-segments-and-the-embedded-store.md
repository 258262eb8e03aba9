# Segments on disk, and the embedded store

## The problem

A stored catalog must join as fast as one in memory, need not fit in memory, and must never give a
wrong answer from a damaged file. A visit must be durable in a few milliseconds.

## Segments: mapped Arrow

Decoding 20M rows of Parquet takes 0.11 to 0.15 s on 8 cores, which is as long as the whole join of
20M by 7M rows from mapped files. A visit would decode a whole page of each column to use a few
rows of it. So segments are Arrow, read in place. The price is disk: 44 bytes a row for a table whose
Parquet has 28, of which 16 are the key and the row's place in its batch.

Each column has its own checksum. One for a whole segment would make a match of a 150-column catalog
read all 150.

## When a checksum is checked

A mapped file is not a copy: its bytes can change after they were checked. Three designs were run.

| design | full join, 20M x 7M | a small field | what an independent audit did to it |
|---|--:|--:|---|
| Once, at the first read | 0.43 CPU s | 1.4 ms | Flipped bytes under a running node: 41 wrong answers in one run |
| Again if the file's stamp changes or a page is read from disk (commit `1b028e4`) | 0.44 CPU s | 1.3 ms | Wrote through a mapping, which changes no stamp: a wrong answer |
| **Again after every use** | 0.55 CPU s | 2.4 ms | Nothing wrong in the same attack |

(Single warm runs on 8 busy cores.) The last is also the simplest: a unit's piece is copied out, its
columns are hashed, and only then is it released. Checking *after* use leaves no window. The cost is
about a millisecond for each full segment that a unit touches, however few rows it probes, which falls
hardest on small visits to dense cells: 0011 has what it did to a cluster, and 0013 the cheaper
checksum that followed. Checksums for blocks of rows would win back more.

The wrong guess was that "immutable" described the file. It described only our own code.

## One file for each request, not an append-only log

A log would save one sync (the folder's) of the two that a request costs now. Staging a visit of
40,000 rows takes 3.5 to 4 ms with both. In return a failed batch is collected by deleting its files,
a torn write can never lie before an acknowledged one, and the index is a listing of the folder.
Concurrent requests share the file system's journal commit. This was not measured against a log;
if syncs ever show in a node's profile, that is the experiment to make.

## The ledger: SQLite, with a rollback journal

- A pure-Rust store would hold a lock on the folder, so a second process would be refused. With
  SQLite it is just a second gateway, which also exercises the races that a cluster has.
- A write-ahead log would commit with one sync rather than three. But it holds its locks for as long
  as it is open, and a child of `fork` believes that it has them too. If the parent then closes the
  store, it deletes the log under the child, and acknowledged commits go with it. Python's users fork
  freely. The commit takes about 2 ms as it is.

## Collecting garbage without a clock

A process that opens the folder alone (it gets an exclusive lock) knows that nothing staged and
uncommitted will ever commit, and deletes it. That would be a disaster if the *ledger* had been
deleted or replaced by an old copy, for every segment would look like garbage. So the segments'
folder remembers the highest version that it has seen, and a ledger behind that is refused.

## A wrong guess

That an Arrow stream needs no end marker when its length is known. The decoder holds back a batch
with an empty body until more bytes come, so a column of nothing but nulls read as a truncated file.
A test that stores every Arrow type found it.
