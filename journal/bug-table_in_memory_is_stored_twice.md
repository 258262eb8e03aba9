# A table in memory that is ingested twice without a key is stored twice

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the manual's warnings.

**How it shows.** After two calls of `sky.ingest("stars", table)`, the catalog has every star twice. [The same file is refused](bug-python_rerun_doubles_every_row.md).

**Cause.** A table in memory or a stream gets a random key. The check for a rerun compares a batch with all earlier ones, and what that would cost a camera's small batches has not been measured.

**Test.** [`table_in_memory_is_stored_twice.py`](../tests/known_issues/table_in_memory_is_stored_twice.py), which is expected to fail.
