# An interval in a Parquet file lost its months

**Found by** an independent tester of the clients.

**How it showed.** DuckDB wrote an interval of one year and two days, and it was read as two days.

**Cause.** Parquet's `INTERVAL` has months, days and milliseconds. The decoder of Arrow for Rust gives either the months or the other two, and cannot give all three.

**Fix.** The months of such a column are read when the file is opened, and the column is refused if any is not zero (`formats/src/parquet/months.rs`). Intervals of days and less are read as before, and so are the file's other columns.

**Test.** `test_an_interval_of_parquet_is_not_read_without_its_months`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** A column of intervals is read twice.

**Independent check.** Thirteen files and folders that DuckDB wrote were tried. Months were refused in plain columns, lists, maps, a last row and a second file, and days were read rightly. An interval of 700 hours is still stored as a negative one, as it was in commit `5aa71dc`, because its milliseconds overflow. Such intervals are now refused too, and are in the test.
