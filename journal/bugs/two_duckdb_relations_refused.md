# Two relations of one DuckDB connection raised DuckDB's own error

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** A match or a statement that was given both failed with `ResourceInUseException`.

**Cause.** Both streams were opened at once, and a connection serves only one at a time.

**Fix.** A relation is read to its end first if another one follows it in the same call (`python/skyweave/_tables.py`).

**Test.** `test_one_call_takes_two_relations_of_one_duckdb_connection`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** Every relation of a call but the last is held in memory, and the call's timeout cannot interrupt its reading.

**Independent check.** Relations of 200,000 and 300,000 rows gave the right counts in a match, on both of its sides, when sent again, and as three tables of one statement. An Arrow reader that is already open on the same connection still brings DuckDB's own error.
