# A Flight SQL parameter with a time zone lost its time of day beside a date

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `flight_time_with_a_zone_becomes_text.py` showed it. `night = ?` held for noon.

**Cause.** It was bound as a string, which takes the type of what it is compared with.

**Fix.** It is bound as the same instant in UTC, with the type `TIMESTAMP` (`wire/src/flight_sql/parameters.rs`).

**Test.** `test_a_moment_with_a_zone_keeps_its_time_of_day_beside_a_date` in `tests/flight_sql/test_queries.py`.

**Cost.** Such a parameter that is only selected comes back as a time in UTC, and no longer as text.

**Independent check.** Its script passes. The fix made every such parameter nanoseconds, so one in the year 9999, or
beside a column that has a time after 2262, was refused. A time that is not given in nanoseconds is now bound in
microseconds, with or without a zone. `test_a_moment_may_lie_beyond_the_years_that_nanoseconds_reach` was seen to fail
first.
Beside a `DATE`, a time after 2262 is still refused, since DataFusion compares the two in nanoseconds.
