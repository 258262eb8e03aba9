# A refused relation of DuckDB can keep its connection busy for a moment

**This is open.**

**Found by** an independent tester of the fixes.

**How it showed.** An ingest of a relation was refused for a misspelt `ra`. A new relation on the same connection, made at once, raised DuckDB's `ResourceInUseException`. Over a dataset that happened 6 times of 6, and 4 times in commit `5aa71dc`. After 0.3 seconds it never did. Nothing is lost.

**Likely cause.** A thread reads the stream ahead, and the call returns without waiting for it to let go. [Comparing readings](bug-relation_over_a_stream_is_sent_empty.md) makes that thread slower.

**Why it is open.** A call must end on time even if its stream stalls, so it cannot simply wait for the thread. No fix was tried. Try again, or use a new connection.

**Test.** `tests/known_issues/refused_relation_holds_connection.py` shows it.
