# Times met constants in the wrong unit

**Found by** an independent tester of SQL, and one of the connectors.

**How it showed.** `t < '9999-12-31'` was refused. A time of day of 01:02:01 was equal to `'01:02:01.5'`.

**Cause.** DataFusion compares a time with a text in nanoseconds, and a time of day in its column's unit.

**Fix.** They meet in microseconds, or in nanoseconds if either needs those (`read_constant_times` in `query/src/coercion.rs`).

**Test.** `test_a_time_is_compared_with_a_constant_of_any_year_and_any_digits`, in `tests/test_whole_values.py`. It fails on 5727d02d.

**Cost.** None.
