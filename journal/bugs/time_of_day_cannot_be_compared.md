# A time of day could not be compared with a constant

**Found by** an independent tester, in release 0.6.

**How it showed.** `ut > TIME '12:00:00'` was refused unless the column was in nanoseconds.

**Cause.** DataFusion has no common type for times of day in different units.

**Fix.** They meet in nanoseconds, which hold them all. A function such as `coalesce` is still refused for two units, with the advice to cast.

**Test.** `test_times_of_day_are_compared_in_any_unit` in `tests/test_statements.py`, which fails on 0.6.

**Cost.** None.
