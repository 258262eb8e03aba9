# EXTRACT(DAY ...) of a difference of times was 0 once it had become an interval

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `extract_from_a_shifted_difference.py` showed it. Adding an interval to the difference, a cast or a
`coalesce` was enough.

**Cause.** Arrow casts a duration to an interval of nanoseconds alone, with no days.

**Fix.** That cast now makes whole days and a rest, as PostgreSQL does (`query/src/numbers.rs`). `EXTRACT` always takes
a difference in that form, so the refusal of its other parts has gone.

**Test.** The statements under "A difference of times has whole days and a rest" in `tests/test_forms.sql`.

**Cost.** As in PostgreSQL, the days of such an interval are calendar days when it is added to a time with a zone. The
plans that go to the nodes name a new function, so gateways and nodes must be of one version.

**Independent check.** Its script passes. Negative differences, differences of differences and aggregates of them had
DuckDB's answers.
