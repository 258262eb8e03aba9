# A Polars series of times lost its nanoseconds in a dict of columns

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `{"t": frame["t"]}` stored times, durations and times of day to the microsecond, though `frame` itself kept their nanoseconds. It has no script.

**Cause.** pyarrow takes the values of such a series one by one, as Python's own times.

**Fix.** It is refused if a value would change, as [other times are](times_in_memory_are_changed.md), and the message names `to_arrow()`. To convert every series so
would change the types of columns that catalogs have already.

**Test.** `test_a_series_of_polars_does_not_lose_its_nanoseconds` in `tests/files/test_ways_in.py`, which was seen to fail first.

**Cost.** None.

**Independent check.** Times with and without a zone, durations, times of day, structs and slices were refused with nanoseconds, and kept without them.
A struct with a field called `Time` was not mistaken for one. The test failed on a build from before the fix.
