# One step of planning a very wide statement goes on for some seconds after its call has ended

**This is open.** No answer is wrong. It is what remains of [a wider issue](a_window_outlives_its_call.md).

**Found by** a developer, while mending that issue.

**How it shows.** `planning_outlives_its_call` lets a `UNION` of two tables of 3,900 columns time out while it is being planned. In a release build the work went on for up to 3 s.

**Cause.** Planning is stopped between its steps, and between the operators of an optimiser's pass. The work on one operator with thousands of columns is a single call into DataFusion.

A later profile put about 40% of that statement's planning in `push_projection_dedupl`, in DataFusion's SQL planner. It formats every selected column's name once for each other column, and calls no code of ours, so no check can be put into it.
The other steps that it showed took 0.5 s at most.

**What bounds it.** A statement's length, its columns and its plan's size are limited, and such work [holds up only its own user](compiling_a_condition_cuts_a_node_off.md).

**What was tried.** Sums as long as a statement may have were timed out at several moments, and went on for 0.5 s at most. So [the fix for conditions](compiling_outlives_its_call.md), which stops between terms, would gain little here.
What is left is to plan in a process that can be killed, or to change DataFusion. Neither was tried, for neither is a small change.

**What was narrowed.** DataFusion's first plan of a whole statement was one step, which could hold four of the widest `SELECT`s. It is now stopped as each table of a `FROM` is begun and ended (`WatchedTables` in `guard/passes.rs`),
so the work on one `SELECT` is what remains. `a_later_select_is_not_planned_once_the_caller_has_gone`, in `crates/sql/src/planned.rs`, shows that.
A lower limit on columns would end the rest, but 5727d02d plans `SELECT *` of 3,900 columns in 3 s, and that must go on working.

**A later look.** An independent tester met this again. In DataFusion 55.3, every list of a `SELECT` goes through that function, by way of `try_process_unnest`, even if it has no `UNNEST`, and no option leaves it out.
Planning a bare `SELECT *` ourselves would mend only that one form. So the cure is a patched copy of `datafusion-sql`, or a later release of it. Nothing was changed.

**Its test** is [`planning_outlives_its_call.py`](../../tests/known_issues/planning_outlives_its_call.py), which is expected to fail.
