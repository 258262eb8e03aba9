# Beside a date, text lost its time of day, and a number counted days since 1970

**How it showed.** For times that a FITS file holds as text, `observed > DATE '2021-01-01'` missed that whole day, though a column of timestamps did not.
For a column of dates, `night > 2021-01-01` without quotes kept every row, and `night > 59000` none. It has no script.

**Cause.** DataFusion casts the text or the number to a date. Without quotes, `2021-01-01` is the number 2019.

**Fix.** A date and a column of text are compared as times. A constant in quotes is still read as a date, as in PostgreSQL and DuckDB. A date and a number are refused
(`types_to_compare_in` in `query/src/coercion.rs`). The `where` of a match or a search goes the same way.

**Test.** The statements under "A column of text keeps its time of day" in `tests/test_forms.sql`, and the refusals "write a date in quotes" in `tests/test_forms.py`. They were seen
to fail first, but for the one with `BETWEEN`, which shows what still works.

**Cost.** A column of text like `20210101` must now be cast to `DATE` before it is compared with one.

**Independent check.** Dates were compared with constants, times and columns of text, in `BETWEEN`, `IN`, `CASE` and joins. DuckDB differed only where it drops the time of day of a column of text, or a constant's offset.
The cost is real: 5aa71dc compared columns like `20210101` and `2021-1-1` with a date, and they are now refused. A `where` has no `CAST`, so such a question must be asked in SQL. The test was not run without the fix.
