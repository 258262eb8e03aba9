# Sums and means of durations wrapped round

**Found by** an independent tester of SQL.

**How it showed.** The mean of 2,000 spans of 200 days was -13.5 days.

**Cause.** Integers and decimals were widened before they were added up, but durations were not. Trying the other aggregates showed that a sum of intervals wrapped too, and that a mean of whole seconds lost its fraction.

**Fix.** Durations are added up as decimals (`sql/src/exact/keys.rs`). So are intervals, with their three parts side by side in 256 bits (`query/src/intervals.rs`). Turning an interval into nanoseconds would have been shorter, but makes every month 30 days. A sum that does not fit its type is an error. A mean has microseconds at least.

**Test.** The first four tests of `tests/test_whole_values.py`, of which three fail on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
