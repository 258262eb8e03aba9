# A relation of DuckDB that hid a stream was acknowledged with no rows when it was sent again

**Found by** an independent tester of the fixes.

**How it showed.** The script `relation_over_a_stream_is_sent_empty` made a relation of Polars' `collect_batches()`, and ingested it twice. DuckDB gave it no rows the second time, and no error. A relation or a lazy frame of Polars that was joined to such a stream came back with as many rows, but with nulls in them.

**Cause.** Most queries can rightly be run again, so a second reading was not refused. A first attempt at a fix found no way to tell which cannot.

**Fix.** The query's plan shows whether it reads from a source in Python whose length is not known, and only such a source can be a stream. For those queries the hashes of the rows are summed as they are read. A later reading of the same object must give the same sum, or it fails before anything is committed. If the first reading did not finish, there is nothing to compare with, and a later one is refused (`python/skyweave/_rereading.py`).

This replaces the rule that a lazy frame which has had rows must have some again. That rule also refused a frame over a file that rightly had none the second time.

**Test.** `test_a_query_that_hides_a_stream_is_not_stored_without_its_rows`, the DuckDB case of `test_nor_does_what_it_left_of_any_other_table_that_is_read_once`, and `test_a_query_of_a_file_may_rightly_have_no_rows_the_second_time`, in `tests/test_streams.py`, were seen to fail without the fix. DuckDB 1.5 was tried by hand.

**Cost.** Each relation is planned once more. A query over a pyarrow dataset looks just like one over a stream, so it too must be made anew if its rows have changed or its first reading was cut short. Before DuckDB 2, that holds for a query over any Arrow table. A new query over a stream that has already been read cannot be recognised, for it is another object.

**Independent check.** About 100 relations of DuckDB 2.0 and 20 lazy frames of Polars, of many sources, plans and column types, were each ingested twice. Nearly all that hid a stream were refused the second time. Four were not: two with `USING SAMPLE` and one under `disable_optimizer` were acknowledged with no rows, and a `POSITIONAL JOIN` with nulls. The fix also refuses relations after `SET explain_output='all'`, and the second reading of an `avg` over a large unchanged dataset. A new relation sent straight after a refused one more often finds its connection still busy. The [four plans](stream_hidden_by_plan.md) and [the setting](explain_output_refuses_relations.md) have since been mended. The `avg` is still refused, and [the busy connection](refused_relation_holds_connection.md) is open.
