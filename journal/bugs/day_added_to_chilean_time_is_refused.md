# A day could not be added to times that meet a change of clocks

**Found by** an independent tester of SQL.

**How it showed.** With a year of hourly rows in America/Santiago, `t + INTERVAL '1 day'` failed with "Timestamp out of range", and a window of one day was said to reach beyond its type.

**Cause.** Arrow adds days in local time, and gives up if the result is skipped or repeated there.

**Fix.** `query/src/calendar.rs` adds them by PostgreSQL's rule, which takes the later of the two readings of such an hour.

DataFusion works out a frame's bounds itself, so that function cannot serve there. In local days they would also go backwards in a repeated hour, which a sliding frame cannot follow.
So a `RANGE` is counted in UTC, where a day is 24 hours, as it already was where intervals are compared.

**Test.** The last two tests of `tests/test_time_zones.py`. Both fail without the fix.

**Cost.** A frame of days that spans a change of clocks, and was answered before, can now begin an hour earlier or later.

**Independent check.** An independent tester added a day and a month, and took away a week, from every half hour of 2011 in five zones. Those included Lord Howe's change of half an hour, and the day that Apia skipped. All 264,000 answers agreed with the same rule worked out with Python's `zoneinfo`. A frame of one day in Santiago never had more than the 49 rows that it should.
