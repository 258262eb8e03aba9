# A far date could not be compared with a column in nanoseconds

**Found by** a developer or a tester, after [the fix for other units](times_meet_constants_in_the_wrong_unit.md).

**How it showed.** `t < '9999-12-31'` failed with "Overflow converting". So did `TIMESTAMP '9999-12-31 00:00:00'`, and a comparison with a column of far dates.

**Cause.** Both sides were converted to nanoseconds, which reach only from 1677 to 2262.

**Fix.** Such times are compared as counts of nanoseconds in 128 bits (`compare_far_times` in `query/src/times.rs`). Microseconds would have been simpler, but would
cut the column's digits for the other end of a `BETWEEN`. A far `TIMESTAMP` constant is in microseconds.

**Test.** `test_nanoseconds_are_compared_with_times_of_any_year`, in `tests/test_whole_values.py`. It fails without the fix.

**Cost.** None. A far time still cannot share one column with nanoseconds, as in `coalesce`, for no type holds both.
