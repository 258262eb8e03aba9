# A small file of null arrays took gigabytes to read

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `null_arrays_fill_memory.py`: under 1 MB of ECSV or Parquet passed 2 GiB.

**Cause.** Batches were sized by their bytes in the file, where a null array takes almost nothing.

**Fix.** They are also sized by what each row must take in memory.

**Test.** `null_arrays_are_read_a_few_at_a_time` in `formats/tests/tables/memory.rs`.

**Cost.** A block of ECSV with such rows is parsed twice, once to divide it.

**Independent check.** Its script passes. It held 1,369 MiB for the ECSV and 1,172 MiB for the Parquet file, where it
allows 2,048. No other input was tried.

**A second independent check.** The Parquet half of the test passed with its fix taken out, because our own writer cut its rows into small row groups. It now writes one large group, and was
seen to fail without the fix, with 66 MB in a batch. The ECSV half fails without its fix too.

**Independent check.** The later change to the Parquet half of `null_arrays_are_read_a_few_at_a_time` was read, and not run. It keeps the rows and the limit,
puts them in one row group, and also checks the column's type, so it is stricter.
