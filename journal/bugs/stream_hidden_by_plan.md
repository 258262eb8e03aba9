# A relation that sampled a stream was acknowledged with no rows when it was sent again

**Found by** an independent tester of the fixes.

**How it showed.** A relation of DuckDB over Polars' `collect_batches()` was ingested twice. With `USING SAMPLE`, or under `disable_optimizer`, the second call stored no rows. With a `POSITIONAL JOIN` it stored nulls.

**Cause.** [An earlier fix](relation_over_a_stream_is_sent_empty.md) knew a stream by DuckDB's guess that it has one row. In these plans DuckDB makes no estimate, and says 0 for streams and tables alike.

**Fix.** Arrow with no estimate may be a stream too, so its readings are compared. A sample rightly has other rows each time, so there it is only compared which columns have any value (`_watcher_of` and `_outlined`, in `python/skyweave/_rereading.py`).

**Test.** `test_a_plan_without_estimates_hides_no_stream_and_refuses_no_table`, in `tests/test_streams.py`, was seen to fail without the fix. It also sends each plan twice over a plain table.

**Cost.** In these plans an Arrow table cannot be told from a stream. Such a relation must be made anew if its first reading was cut short, if a column of a tiny sample is by chance empty in only one reading, or if it has no sample and its rows differ. DuckDB's own tables and files are not affected.

**A second fix.** The comparison of samples did not notice a used stream if every column still had a value. So `SELECT count(*) FROM stream USING SAMPLE 10` gave 10 to one call and 0 to the next, with no word. A `count(*)` with no sample was already refused. The weak comparison is sound only if an empty source gives an empty answer. So it is now used only where every step of the plan is known to make no rows of its own: a scan, a sample, a filter, a projection, a sort or a limit. Any other plan, including one with a step that a later DuckDB adds, must give the same rows again. Listing the steps that do make rows was rejected, because a step left off that list would give a wrong answer, and one left off this list gives only a refusal.

The test is `test_what_is_computed_from_a_used_stream_is_refused_even_if_it_has_a_value`. The cost is that an aggregate or a join over a sample of an Arrow table must be made anew for each call. A new relation over a used stream still cannot be recognised, because it is another object and DuckDB does not show what it reads.

**Independent check.** Eleven statements that count, in subqueries, joins, windows and samples, were each read twice over a pyarrow reader, a scanner and a stream of Polars. No second reading gave another answer. The last release did so for `TABLESAMPLE 100%`.
