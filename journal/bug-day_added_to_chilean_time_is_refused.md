# A day cannot be added to times that meet a change of clocks

**This is open.** It has not been fixed yet.

**Found by** an independent tester of SQL.

**How it shows.** With a year of hourly rows in America/Santiago, `t + INTERVAL '1 day'` fails with "Timestamp out of range", and a window of one day is said to reach beyond its type. Neither is true.

**Cause.** We infer that Arrow adds days in local time, and gives up if the result is skipped or repeated there. `query/src/coercion.rs` and `numbers.rs` leave that to it, and the second takes any failure for an overflow.

**Test.** [`day_added_to_chilean_time_is_refused.py`](../tests/known_issues/day_added_to_chilean_time_is_refused.py), which is expected to fail.
