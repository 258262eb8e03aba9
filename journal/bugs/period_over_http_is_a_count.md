# A period was a bare count over HTTP

**Found by** the developer who mended [the same bug in written files](times_are_changed_on_their_way.md).

**How it showed.** TAP gave the month of June 2024 as 653.

**Cause.** The web services have their own encoders, which did not turn a period into its date.

**Fix.** Every format but Parquet now passes through the code that does so for files. TAP and xMatch describe such a column as text.

**Test.** `test_a_period_of_pandas_comes_as_its_date`, in `tests/web/test_tap_formats.py`. It fails without the fix.

**Cost.** As in a file, a period of an unusual frequency is refused in any format but Parquet.

**Independent check.** `season = '2024'` silently found no row, for SQL still sees the count. A text beside a period is now refused with the remedy. Its `max` is still a count.
