# The addresses of Polars' objects are stored if they come in a file

**Found by** a developer, in what remained of another bug.

**This can have no fix, and is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).** It is what remains of [a bug that was fixed](polars_to_arrow_gives_addresses.md) for tables and streams.

**How it shows.** The caller writes the `to_arrow()` of a Polars table with a column of Python objects to a Parquet file.
Skyweave stores the eight meaningless bytes that the file has for each value.

**Cause.** The values were lost before the file was written. Polars' own `write_parquet`, `write_ipc` and `write_csv` refuse such a column.

**Why it cannot be fixed.** Such a file was compared with one that had honest values of the same eight bytes, and the two were identical, byte for byte. In memory the addresses
are known by leading to objects. A file is usually read by another process, in which they lead nowhere. To refuse every column of eight bytes would refuse honest ones.

**What to do.** Pass the Polars table itself, or convert the column before you write it.

**Independent check.** A stream, one whose first 5,000 values were null, and a lazy Polars table were all refused, and 2,000 random values of eight bytes passed in each of three types.
Addresses that the caller has put inside a struct, or has encoded as a dictionary, were not looked for, and were stored even from memory.
`python/skyweave/_addresses.py` now looks at any depth, in lists too. The test of addresses in `tests/files/test_ways_in.py` has the three cases.
