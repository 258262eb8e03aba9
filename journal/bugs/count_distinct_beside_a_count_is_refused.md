# `count(DISTINCT)` beside `count(*)` was refused for memory

**Found by** an independent tester of SQL.

**How it showed.** A summary of 300 nights was refused, and was answered without its `count(*)`.

**Cause.** Few groups with many rows were never divided, because one table of them is small. That is false if a group's state is a list of its values.

**Fix.** States that are lists are divided whenever they are many (`query/src/pace/grouping.rs`).

**Test.** A statement of that kind in `tests/embedded/test_large_statements.py`. It fails on 5727d02d.

**Cost.** Such statements use buckets, and perhaps the disk, sooner than before. It was not timed.

**Independent check.** Of 21 large joins and groups, 20 agreed with DuckDB. The other has one huge group, and is refused as before.
