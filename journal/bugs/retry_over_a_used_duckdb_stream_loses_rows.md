# A retry over a used DuckDB stream can lose rows

**Found by** an independent tester of the clients' fixes. 5727d02d has it too. It was [fixed later](../0720-input-is-whole-or-refused.md), by refusing such relations.

**How it shows.** A call from a DuckDB relation over a stream fails on a bad row, and is made again with a new relation over the same stream. If that relation still gives some row, through a union, a full join or a `LIMIT`, it is stored as the batch. In one case that was 1 row of 1,000.

**Cause.** DuckDB gives no error for a stream that has been used up. [Our guard](other_part_hides_a_used_up_duckdb_stream.md) sees only that a retry under the same key has no rows, or that the failed call stopped midway.

**Why it stayed open.** A relation's plan does not say which stream it reads. So this retry looks just like one from a user who has mended the table, and a retry without a key looks like any new call.

**Test.** `tests/test_libraries.py`.
