# The footers of all a folder's Parquet files were held at once

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `parquet_footers_fill_memory.py`: 20,000 row groups of 152 columns took 1.6 GiB.

**Cause.** Each footer was parsed when the table was opened, and kept.

**Fix.** Only a file's columns and its number of rows are kept. Its footer is read again shortly before its rows, and
let go after them.

**Test.** `test_the_footers_of_a_folder_are_not_all_held_at_once` in `tests/files/test_folders.py`.

**Cost.** A folder's footers are read once more for each reading, which in a bucket is two more requests for each file.
The names and types of the columns are still kept for each file, at a few hundred bytes a column.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.

The test was later seen to fail on `5aa71dc`.
