# A refused relation of DuckDB could keep its connection busy for a moment

**Found by** an independent tester of the fixes.

**How it showed.** An ingest of a relation was refused for a misspelt `ra`. A new relation on the same connection, made at once, raised DuckDB's `ResourceInUseException`. Over a dataset that happened 6 times of 6, and 4 times in commit `5aa71dc`. After 0.3 seconds it never did. Nothing is lost.

**Cause.** A thread reads the stream ahead, and the call returns without waiting for it to let go. [Comparing readings](relation_over_a_stream_is_sent_empty.md) makes that thread slower.

**Fix.** A call that fails with a relation now waits for that thread, until the call's own deadline and for five seconds at most.
Waiting alone would not do for a long relation. Its thread is stuck handing over a batch that nobody will take, for as long as the exception keeps the table alive.
So the call first breaks the table off, which wakes the thread. Merely discarding that batch could have let a shorter table pass for the whole.

**What remains.** A query that needs longer than that for one batch, or whose call timed out or was interrupted, holds its connection until the batch comes. That is now a stated limit. Only a connection can be interrupted, and in DuckDB 2.0.1 a relation does not lead to its connection. To wait for the batch would break the call's timeout.

**Test.** `test_a_refused_relation_leaves_its_connection_free`, in `tests/test_streams.py`, was seen to fail without the fix, for a short relation and a long one.

**Independent check.** An independent tester had a relation of 1.5 million rows over a dataset refused in six other ways, three times each: for a late bad row, an extra column and a used key, and in a match, a statement and a `submit`. The connection answered at once every time.
