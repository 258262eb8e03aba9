# Beside a date, text lost its time of day, and a number counted days since 1970

**Found by** an independent check of another fix.

**How it showed.** For times that a FITS file holds as text, `observed > DATE '2021-01-01'` missed that whole day, though a column of timestamps did not.
For a column of dates, `night > 2021-01-01` without quotes kept every row, and `night > 59000` none. It has no script.

**Cause.** DataFusion casts the text or the number to a date. Without quotes, `2021-01-01` is the number 2019.

**Fix.** A date and a column of text are compared as times. A constant in quotes is still read as a date, as in PostgreSQL and DuckDB. A date and a number are refused
(`types_to_compare_in` in `query/src/coercion.rs`). The `where` of a match or a search goes the same way.

**Test.** The statements under "A column of text keeps its time of day" in `tests/test_forms.sql`, and the refusals "write a date in quotes" in `tests/test_forms.py`. They were seen
to fail first, but for the one with `BETWEEN`, which shows what still works.

**Cost.** At first, a column of text like `20210101` was refused. That is [mended](compact_dates_in_text_refused.md).

**Independent check.** Dates were compared with constants, times and columns of text, in `BETWEEN`, `IN`, `CASE` and joins. DuckDB differed only where it drops the time of day of a column of text, or a constant's offset.
5aa71dc compared columns like `20210101` and `2021-1-1` with a date, and at the time of this check they were refused. A later one found [the same bug in `CASE` and `UNION`](date_and_text_in_one_column.md). The test was later run on 5aa71dc, where two of its three statements and its three refusals failed.
