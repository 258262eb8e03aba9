# A child that was forked during its parent's first query hung in its own

**Found by** an independent check of another fix.

**How it showed.** A thread made a process's first queries while the main thread forked. 3 of 69 children never finished theirs.

**Cause.** The tables of SQL's functions are made on first use. A child that is forked meanwhile waits for a thread that it does not have.

**Fix.** A fork waits while such a value is being made (`Lazy`, in `store/fork.rs`). None of 142 children then hung.

**Test.** `a_child_that_is_forked_while_a_value_is_being_made_finds_it_made`, in `crates/store/src/fork.rs`.

**Cost.** A fork may wait for some milliseconds, once. A value that a library makes on first use, outside ours, is not covered.

**Independent check.** In twelve fresh processes, a thread opened a store, ingested, searched, ran statements with aggregates, windows and joins, wrote and read five formats
and exported HATS, all for the first time, while the main thread forked every few milliseconds. Each of the 693 children then did all the same. None hung or failed.
A window of microseconds, such as that of a value which a library makes on first use, would not show in so few.

The test was later seen to fail with the fix taken out.
