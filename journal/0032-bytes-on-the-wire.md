# Bytes on the wire, and the transport

## The problem

A one-core node moves about 60 MB/s, and pays with its own core: 16 ns a byte. A row of a segment has
56 bytes and a pair 24, so moving either costs far more than matching it. One bit saved is worth 2 ns.

## Narrowing

Within a cell, the values of a column share their high bits. `wire/narrow.rs` cuts a parcel's Arrow
stream into blocks of 1 KiB, and sends each as a base and bit-packed offsets, of 4 or 8 bytes' words,
or else as it is. It guesses the word from a block's first 64 bytes, so it needs no types, and works
on the offsets of strings, on lists and on dictionaries' keys too. A wrong guess costs only bytes.

Each cell is bytes, ns to pack and ns to unpack, for one row: the best of nine, on one core of a busy
machine. Arrow's times are included in narrowing's, but must be added to LZ4's and zstd's. The rows
are `skyweave-synth`'s at full density. The pairs join its ids in key order to a Rayleigh separation.

| | Arrow | narrowed | LZ4 | zstd 1 |
|---|---|---|---|---|
| a visit of 256,000 rows, unsorted | 40.0 / 3 / 3 | **25.8** / 15 / 8 | 36.1 / 14 / 9 | 29.1 / 58 / 42 |
| its segments, of 1,000 rows | 56.7 / 8 / 8 | **33.8** / 28 / 15 | 49.6 / 49 / 10 | 44.6 / 119 / 76 |
| a median visit's, of 200 rows | 59.6 / 19 / 20 | **36.2** / 39 / 25 | 48.8 / 43 / 9 | 42.4 / 118 / 63 |
| segments of the bulge | 56.0 / 4 / 5 | **31.2** / 23 / 11 | 48.6 / 35 / 10 | 38.8 / 108 / 63 |
| pairs | 24.0 / 2 / 2 | **11.6** / 7 / 4 | 16.8 / 34 / 7 | 13.5 / 68 / 35 |
| random 64-bit ids | 8.0 / 0.6 / 0.5 | 8.0 / 0.6 / 0.6 | 8.0 / 0.6 / 0.6 | 8.0 / 1.9 / 0.6 |
| floats, a fifth NaN or null | 8.1 / 0.6 / 0.6 | 8.2 / 0.6 / 0.6 | 7.1 / 11 / 3 | **6.4** / 23 / 11 |
| names such as `Gaia DR3 123…` | 32.4 / 2 / 3 | 29.5 / 15 / 12 | 23.9 / 52 / 12 | **12.6** / 79 / 27 |

A value takes 2 to 3 ns to pack and 1.1 to 1.4 to unpack. A segment's row thus costs 26 ns more, at
both ends together, and saves 370 ns at each. Of its 34 bytes, the position has 11, the key 5, the id
and the place 2.4 each, and four floats 13.

A stranger's body says how long it will be, and is refused if that is over eight times its own length
or over 1 GiB. A sender pads a body that shrinks further. What comes out is checked as before.

Not tried: deltas, which could help only the key and consecutive ids, and `bitpacking`, whose words are
32 bits. Text would gain from zstd, and a few NaNs or nulls spoil a whole block.

## The transport

Units went to a node's `datafusion-distributed` worker, which 0009 had measured at twice the CPU of a
plain exchange. Its streams could not be narrowed either. They are now one exchange, like every other
call, and a piece is one parcel, so it needs no end mark. The last commit with the worker is `6bcf51a`.

## On loopback

Bytes are cheap there, so narrowing might have been a loss. These are six nodes and one gateway, in
three alternating runs, each a median of three or seven. Other work kept the load between 60 and 110
on 32 cores, and waits varied threefold, so only CPU is shown. The last build also has the direct route.

| | | MB | gateway, s | nodes, s |
|---|---|---|---|---|
| ingest 4 million rows | before | 868 | 1.76 / 1.87 / 1.65 | 1.48 / 1.54 / 1.72 |
| | narrowed | 500 | 1.84 / 1.55 / 1.55 | 1.56 / 1.34 / 1.26 |
| | and no worker | 500 | 1.81 / 1.80 / 1.64 | 1.24 / 1.58 / 1.19 |
| download 10.5 million pairs | before | 508 | 0.47 / 0.50 / 0.48 | 2.59 / 2.44 / 1.65 |
| | narrowed | 389 | 0.54 / 0.53 / 0.53 | 2.63 / 1.67 / 2.55 |
| | and no worker | 270 | 0.43 / 0.40 / 0.40 | 2.59 / 2.08 / 2.37 |
| 300 matches of 3,000 rows | before | 35 | 3.79 / 3.15 / 3.09 | 8.14 / 7.08 / 6.82 |
| | narrowed | 35 | 3.92 / 3.19 / 3.11 | 8.38 / 7.11 / 6.63 |
| | and no worker | 31 | 2.68 / 2.58 / 2.68 | 5.96 / 5.65 / 5.74 |

It is no loss, so every parcel is narrowed, and there is one format.

A gateway widens each piece and narrows it again. By the first table that is 11 ns a pair: over a
quarter of its CPU on loopback, but 3% beside the 400 ns that the bytes cost a small machine. It stays.

## A wrong guess

Removing the worker's library looked free. It had been switching on DataFusion's date and Unicode
features, which `query` now asks for itself.
