# Threads that ingest keep a window of four

**Found by** an independent tester.

**How it showed.** However many threads call `ingest` on one connection, only four small batches are under way.

**Cause.** A window widens only if a later batch of the same thread had to wait (`client/src/window/queue.rs`), and a thread that waits for each receipt has none.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/threads_that_ingest_keep_a_window_of_four.py` is expected to fail.
