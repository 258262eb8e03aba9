# A relation that sampled a stream was acknowledged with no rows when it was sent again

**Found by** an independent tester of the fixes.

**How it showed.** A relation of DuckDB over Polars' `collect_batches()` was ingested twice. With `USING SAMPLE`, or under `disable_optimizer`, the second call stored no rows. With a `POSITIONAL JOIN` it stored nulls.

**Cause.** [An earlier fix](bug-relation_over_a_stream_is_sent_empty.md) knew a stream by DuckDB's guess that it has one row. In these plans DuckDB makes no estimate, and says 0 for streams and tables alike.

**Fix.** Arrow with no estimate may be a stream too, so its readings are compared. A sample rightly has other rows each time, so there it is only compared which columns have any value (`_watcher_of` and `_outlined`, in `python/skyweave/_rereading.py`).

**Test.** `test_a_plan_without_estimates_hides_no_stream_and_refuses_no_table`, in `tests/test_streams.py`, was seen to fail without the fix. It also sends each plan twice over a plain table.

**Cost.** In these plans an Arrow table cannot be told from a stream. Such a relation must be made anew if its first reading was cut short, if a column of a tiny sample is by chance empty in only one reading, or if it has no sample and its rows differ. DuckDB's own tables and files are not affected. The comparison of samples is weak: it does not notice a used stream if every column still has a value, as a `count(*)` does.
