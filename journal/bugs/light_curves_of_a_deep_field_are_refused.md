# The manual's light curves were refused for memory

**Found by** an independent tester of SQL.

**How it showed.** `array_agg(... ORDER BY mjd)` of 2,000 objects with 2,000 points each was refused.

**Cause.** That of [`count(DISTINCT)`](count_distinct_beside_a_count_is_refused.md). Besides, DataFusion holds each item of an ordered list in about twenty times its size.

**Fix.** The same, and a bucket of lists counts as twenty times its size.

**Test.** A statement of that kind in `tests/embedded/test_large_statements.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** Of 21 large joins and groups, 20 agreed with DuckDB. The other has one huge group, and is refused as before.
