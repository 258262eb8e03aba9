# A number as the default of lag or lead became a day of 1970

**Found by** an independent check of another fix.

**How it showed.** An independent check found that `lag(day, 1, 2021-01-01)` gave 1975-07-13 for the first row, because the unquoted date is the number 2019. DuckDB refuses the statement.
Its script, `number_as_a_default_date`, was a known issue.

**Cause.** The default is cast to its column's type. The rule that [a date cannot be mixed with a number](date_and_text_in_one_column.md) was not applied to it.

**Fix.** The types of the column and its default are now put to that rule, in `query/src/coercion.rs`, so the statement is refused and the message says to write the date in quotes.

**Test.** The refusal of that `lag` in `tests/test_forms.py`, which fails without the fix. The last statement of `tests/test_forms.sql` shows what still works.

**Cost.** None.

**Independent check.** A dozen uses of `lag` and `lead` were run. Whole and fractional numbers were refused as the default for dates, and so was a date as the default for numbers.
A date in quotes, a null and no default were answered rightly. [The same mistake with a column of timestamps](default_of_lag_is_cast_silently.md) was not refused, and has since been mended.
