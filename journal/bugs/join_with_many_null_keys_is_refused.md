# A join with many null keys was refused for memory

**Found by** an independent tester of SQL.

**How it showed.** A saved `keep="left"` match could not be joined back to its catalog.

**Cause.** All null keys had one hash, so no division could part them.

**Fix.** Where a null equals nothing, such a row's place is its hash (`query/src/pace/buckets.rs`).

**Test.** A statement of that kind in `tests/embedded/test_large_statements.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** Of 21 large joins and groups, 20 agreed with DuckDB. The other has one huge group, and is refused as before.
