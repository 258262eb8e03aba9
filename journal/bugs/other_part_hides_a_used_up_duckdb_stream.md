# Another part's success hid a DuckDB stream that had been used up

**Found by** an independent tester of the clients.

**How it showed.** Part 0 failed and part 1 succeeded. A new relation over part 0's used stream was then stored as an empty part, and the load had 500 of 1,499 rows. Parts that were sent at once also refused each other, which was a regression.

**Cause.** The note that a call had taken rows was kept by key and columns alone, and any success with those erased it. So did a `submit` that had only been queued, as we found while mending this.

**Fix.** The note is kept for each catalog, key and part, and no success erases it. Once all of a stream has been taken, it refuses only a relation that has no rows.

**Test.** `test_the_streams_of_other_parts_and_catalogs_neither_hide_a_failure_nor_share_it` and the two after it, in [`test_streams.py`](../../tests/test_streams.py), fail without the fix.

**Cost.** A process keeps two numbers for each of its last 100,000 such batches. An empty relation is refused if that process has sent rows as the same batch, even to another store.

**Independent check.** A tester retried a failed call with a relation that still gave some rows from its used stream, through a `LIMIT`, a union or a full join. Those rows were stored as the batch, as they are by 5727d02d.
A plan does not say which stream it reads, and a user who has mended the table sends other rows under the same key too. The two calls cannot be told apart, so [that is open](retry_over_a_used_duckdb_stream_loses_rows.md).
