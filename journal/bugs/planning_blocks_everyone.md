# A wide VALUES was planned for minutes, and nobody else's SQL, uploads or loads ran meanwhile

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `planning_blocks_everyone`: two statements with 40,000 columns, from a caller who hung up.

**Cause.** DataFusion takes time in the square of the number of columns, before any check of ours saw them. And planning
kept its turn at a core for as long as it took.

**Fix.** Columns are counted from the syntax, with each `*` written out (`guard/width.rs`). Work that keeps a turn for
over a second goes into [overtime](costly_condition_blocks_other_users.md), and the optimiser [stops when its caller
goes](short_statement_kills_gateway.md).

**Test.** `what_would_take_for_ever_to_plan_is_refused` and `work_that_does_not_end_keeps_no_other_user_from_the_core`.

**Cost.** A new limit: the squares of the widths of a statement's `SELECT`s may add up to four of 4,000 columns, or 37
of 1,300. One of over 4,000 was refused before too, only later.

**Independent check.** The script passes, because the statement is refused at once. So it no longer reaches overtime,
which the test in `lane.rs` does.
