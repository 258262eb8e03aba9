# A forked child's first SQL statement could hang for ever

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `forked_child_hangs_in_sql.py` forked beside threads that run SQL. About one child in 500 hung.

**The cause.** The lock on the threads that plan SQL was copied while another thread held it.

**The fix.** A fork waits until nobody holds that lock, [as it does for SQLite](forked_child_inherits_ledger_lock.md).

**The test.** `a_child_that_is_forked_while_sql_finds_its_threads_does_not_inherit_the_lock`, in `crates/cluster/src/workers.rs`, holds the lock at the fork on purpose.

**The cost.** Nothing that can be measured.

**Independent check.** The script passes, with 1,531 children. Earlier runs sometimes missed the bug, so that proves little. Forking during a process's first query showed [another hang](child_forked_in_the_first_query_hangs.md), which is fixed. With the fix taken out, the test fails.
