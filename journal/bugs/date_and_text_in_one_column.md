# In a CASE or a UNION with a date, text lost its time of day, and a number became a day of 1970

**Found by** an independent check of another fix.

**How it showed.** `SELECT day FROM a UNION SELECT observed FROM b`, where `observed` is a time that a FITS file holds as text, gave only dates, and so
made one row of all the times of a day. `CASE WHEN ... THEN day ELSE 2021-01-01 END` gave a day in 1975. It has no script.

**Cause.** DataFusion casts the text or the number to a date. [An earlier fix](date_against_text_or_a_number.md) covered only comparisons.

**Fix.** The same rule now serves wherever values share a column (`types_to_mix_in` in `query/src/coercion.rs`). A date and a column of text become times,
a constant in quotes is still a date, and a date with a number is refused.

**Test.** The third and fourth statements under "A column of text is read in every spelling of a date" in `tests/test_forms.sql`, and two refusals
"write a date in quotes" in `tests/test_forms.py`. They were seen to fail first. The fifth statement shows that a constant stays a date.

**Cost.** Such a column of the answer is now a timestamp, where it was a date. `ELSE 0` beside a date is refused, as in PostgreSQL and DuckDB.

**Independent check.** Unions and cases of dates and text were filtered, grouped, sorted and used as the key of a `RANGE`, and each kept its time of day.
Two things were found. [The default of `lag`](number_as_a_default_date.md) could still be a number, which is now mended. And a constant in quotes
[did not stay a date in every `UNION`](three_sql_forms_refused.md), which is mended too. The new statements of the test failed on a build from before the fix.
