# A window in the order of bytes was an internal error

**Found by** an independent tester of the clients.

**How it showed.** `rank() OVER (ORDER BY x)` failed with "Cannot run range queries on datatype: Binary". Looking for the same mistake, we found that durations, intervals, times of day and maps failed too.

**Cause.** A window's default frame is a `RANGE`, which DataFusion has for only some types. [An earlier fix](three_sql_forms_refused.md) had covered just structs.

**Fix.** For all those types, a `RANGE` with no offsets becomes a frame of `GROUPS`, which has the same rows (`frame_by_groups` in `sql/src/exact/types.rs`).

**Test.** `test_a_window_may_be_in_the_order_of_bytes_spans_or_times_of_day`, in `tests/test_nested_columns.py`. It fails without the fix.

**Cost.** None.
