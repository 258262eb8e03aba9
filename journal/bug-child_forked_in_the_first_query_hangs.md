# A child that was forked during its parent's first query hung in its own

**How it showed.** A thread made a process's first queries while the main thread forked. 3 of 69 children never finished theirs.

**Cause.** The tables of SQL's functions are made on first use. A child that is forked meanwhile waits for a thread that it does not have.

**Fix.** A fork waits while such a value is being made (`Lazy`, in `store/fork.rs`). None of 142 children then hung.

**Test.** `a_child_that_is_forked_while_a_value_is_being_made_finds_it_made`, in `crates/store/src/fork.rs`.

**Cost.** A fork may wait for some milliseconds, once. A value that a library makes on first use, outside ours, is not covered.
