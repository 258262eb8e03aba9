# Every relation of DuckDB was refused after `SET explain_output='all'`

**Found by** an independent tester of the fixes.

**How it showed.** The ingest failed with "cannot be read as Arrow (Extra data ...)". It had worked in commit `5aa71dc`.

**Cause.** [An earlier fix](relation_over_a_stream_is_sent_empty.md) reads a relation's plan as JSON. With that setting, DuckDB gives three plans, one after another.

**Fix.** The last of them is read (`_last_plan`, in `python/skyweave/_rereading.py`).

**Test.** `test_a_relation_is_read_whichever_plans_duckdb_is_set_to_explain`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** None.
