# A child that was forked while a thread used an embedded store hung, and could lock everyone else out

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `forked_child_inherits_ledger_lock.py` and `fork_beside_a_thread_locks_the_store.py` forked beside threads that ingest or query. Some children could not open the store, or commit to it.

**The cause.** SQLite keeps one record of a file's locks for the whole process. The child copied the record, but not the thread that would have cleared it.

**The fix.** A fork waits until no thread is inside SQLite (`store/fork.rs`).

**The test.** `test_a_child_that_is_forked_while_a_thread_commits_can_use_the_store`, in `tests/embedded/test_processes.py`.

**The cost.** A fork waits for the commits that are under way. That is some milliseconds, or up to a minute for each if another process keeps the ledger locked.

**Independent check.** Both scripts pass, and the test fails on commit 5aa71dc. Forking during a process's first query showed [another hang](child_forked_in_the_first_query_hangs.md), which is fixed.
