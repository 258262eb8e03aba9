# Parquet files that were joined end to end gave the rows of one

**Found by** an independent check of another fix.

**How it showed.** `cat a.parquet a.parquet` gave the rows of one copy, without a word. It was found by
[an independent check](joined_votables_give_only_the_first.md), and has no script.

**Cause.** Parquet is read from its end, so only the last file's footer was seen.

**Fix.** Such a footer leaves a gap as long as the earlier files between itself and all that it describes. Where there is a gap, we look
at that distance from the start for the end of one file and the start of the next, and refuse the file if they are there
(`formats/src/parquet/joined.rs`).

**Test.** `test_parquet_files_that_are_joined_end_to_end_are_refused` in `tests/files/test_ways_in.py`, which was seen to fail first.
The test after it shows that a gap alone is not refused.

**Cost.** A file with a gap costs one more read, as long as that gap, each time its footer is read. At first only 1 MiB was searched, which missed the seam if the last file itself had
more than that before its footer. The test of a gap now shows that case too.

**Independent check.** Files of 0 to 200,000 rows from pyarrow, Polars, DuckDB and Skyweave were joined in 576 pairs. Every pair was refused, and every file was read by itself.
With a line break between the two, the file was still read without a word. The next file may now start anywhere after the end of the one before, and
`test_parquet_files_that_are_joined_with_line_breaks_are_refused` was seen to fail first.

**A second independent check.** Files that were joined with a carriage return, 4 KiB of zeros or a line of text between them were refused, and so were three of which one was empty. A file with a page index was read.
