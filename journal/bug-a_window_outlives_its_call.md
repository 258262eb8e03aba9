# A window or a sort in SQL goes on for some seconds after its call has ended

**This is still open.**

**How it showed.** `tests/known_issues/a_window_outlives_its_call.py` lets a window of 1.8 s time out after 0.6 s. The gateway computes for 1.1 s more.

**Cause.** DataFusion computes such a window, and sorts, over all the rows that it holds at one go. One step of planning cannot be stopped either, and nor can
[the compiling of a condition](bug-compiling_a_condition_cuts_a_node_off.md), of which the longest takes 2 to 5 s.

**What bounds it.** A window or a sort that would take much longer is refused before it begins, and such work [holds up only its own user](bug-sort_holds_up_other_users.md).

**What could fix it.** Our own operators for windows and sorts, or a process for each statement that could be killed. Neither was tried.
