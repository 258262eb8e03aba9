# A stream of Polars that was sent again was acknowledged with only the rows that were left

**Found by** an independent tester of the clients.

**How it showed.** In the script `retry_of_a_polars_stream_stores_the_rest`, an ingest of `collect_batches()` met a paused gateway, and was told to send the key again. That was acknowledged with 0 of 100,000 rows. A dict of iterators did the same, and a second match with such a stream had no pairs.

**Cause.** Only pyarrow's own readers were remembered as having been read from. Any other stream was wrapped in a new reader for each call.

**Fix.** What the caller gave is remembered, if it is any kind of iterator (`begin`, in `python/skyweave/_rereading.py`). Most iterators of plain values cannot be remembered, but they are always read to their end. So a column that is an iterator with no values is refused.

**Test.** `test_nor_does_what_it_left_of_any_other_table_that_is_read_once`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** An empty batch must be given as lists, and not as iterators. An object that hides a stream and is no iterator itself is taken to give all its rows each time.

**Independent check.** Polars' batches, readers, scanners that are read once and dicts of iterators held. A lazy frame of Polars over a stream was still acknowledged with no rows (`lazy_frame_over_a_stream_is_sent_empty`). It is now refused, and the test has that case. So is [the same with DuckDB](relation_over_a_stream_is_sent_empty.md).
