# A window in SQL went on for some seconds after its call had ended

**Found by** the independent search of commit 5aa71dc.

**How it showed.** The script `a_window_outlives_its_call`, which was a known issue, let a window of 1.8 s time out after 0.6 s. The gateway computed for 1.1 s more.

**Cause.** DataFusion computes such a window over all the rows that it holds at one go, and never gives way meanwhile.

**Fix.** It does call the window's function for each row. That function is now wrapped in one that fails once the statement is stopped (`query/src/pace/stop.rs`).
A rank or a `lag` that is computed for a whole partition at once is stopped between partitions.

The known issue named sorts too, but that was from reading, and was not so. DataFusion sorts in short runs, each a task of its own. Without this fix, a sort of two million rows
by nine keys took 3.2 s of processor time, and at most 0.2 s were spent after each of three timeouts.

What remains of the old known issue is [a step of planning](planning_outlives_its_call.md). [The compiling of a condition](compiling_outlives_its_call.md) was mended later.

**Test.** `test_a_window_stops_when_its_call_times_out` in `tests/sharing/test_stopping_windows.py`, for both of DataFusion's operators. It was seen to fail first.

**Cost.** A lock that nobody else wants is taken for each row of a window. That was not timed.

**Independent check.** Five windows, with frames of `ROWS`, `RANGE` and `GROUPS` and up to 1.5 million rows, timed out. The gateway then computed for 0.22 s at most.
To see that the wrapping changes no answer, 220 random statements of two windows each were compared with DuckDB. They differed only in a `corr` that is null where DuckDB's is NaN,
and in the sliding `DISTINCT` aggregates that sql.md says are refused.
