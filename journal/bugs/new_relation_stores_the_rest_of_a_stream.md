# A new DuckDB relation stored only what a failed call had left of its stream

**Found by** a review of what the journal had left open.

**How it showed.** An ingest of a relation over a stream failed. The retry made a new relation over the same stream, and got a receipt for no rows, or for the rest. The key was then used up. DuckDB 2 refuses a used reader of pyarrow by itself, but not Polars' `collect_batches()`.

**Cause.** [A used relation is recognised](stream_hidden_by_plan.md) by its identity. A new one has another, and DuckDB does not show which stream it reads.

**Fix.** The key shows that a call is a retry. If a failed call with that key and those columns took only some rows from such a relation, the next one must have the first of them. If it took all, the next must have some row, so that a sender can still mend its values.

Without such a call there is nothing to go by. A relation over the rest of a stream gives the same bytes as one over a shorter stream.

**Test.** `test_a_new_relation_cannot_pass_what_a_failed_call_has_left_for_its_batch` and the next, in [`test_streams.py`](../../tests/test_streams.py).

**Cost.** A sender who changes the first row after a call that failed half-way must pass a table, or use another key.

**Independent check.** A tester found [a hole and a regression](other_part_hides_a_used_up_duckdb_stream.md) with the parts of a load, which are mended.
A call without a key cannot be guarded. Its retry and the next batch of a job that goes on after a failure are the same calls with the same rows, so the manual states that as a limit.
