# Small Parquet files took gigabytes of memory

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `small_parquet_files_fill_memory.py`: 35 MB in 5,000 files passed 4 GiB.

**Cause.** The decoder reserved room for 65,536 rows for each row group, however few it had.

**Fix.** It is asked for no more rows than the group has.

**Test.** `the_rows_of_a_small_parquet_file_get_small_buffers` in `formats/tests/tables/memory.rs`.

**Cost.** None.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.

The test was later seen to fail with the fix taken out.
