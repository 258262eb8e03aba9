# The default of lag or lead was changed to fit its column, without a word

**Found by** an independent check of another fix.

An independent check of [the same bug for dates](number_as_a_default_date.md) found it.

**How it showed.** `default_of_lag_is_cast_silently` had one statement of each kind.

- For a column of timestamps, `lag(t, 1, 2021-01-01)` gives 2,019 microseconds after the start of 1970, because the unquoted date is the number 2019. A time of day takes a number in the same way. DuckDB refuses both.
- For a column of integers, `lag(id, 1, 1.5)` gives 1. DuckDB changes it too, but to 2.

**Cause.** The default is cast to its column's type. `types_to_mix_in` refuses a number only beside a date, and the types that it gives are not applied to `lag` or `lead`.

**Fix.** `make_room_for_default`, in `query/src/coercion.rs`, refuses a number as the default for any column of times or intervals. It widens a column of integers or decimals whose default has a fraction,
and a column of dates whose default has a time of day.

**Test.** The cases under "The default of lag or lead" in `tests/test_forms.sql`, and a refusal in `tests/test_forms.py`. They failed without the fix, but the case of two decimals was not run without it.

**Cost.** As with `coalesce`, a column of integers with a default such as `1.5` becomes doubles, which cannot hold every digit of a long id.

**Independent check.** About 180 statements were compared with DuckDB, for this fix and for [that of the order](order_takes_a_subquery_for_a_column.md). The fix had caused a wrong answer: a default of `0.0` made doubles of a column of long ids, and so rounded them.
It also refused dates after 2262 beside a timestamp. Now a constant that fits its column leaves it as it is, and dates are widened only to microseconds. Two more cases in `tests/test_forms.sql` failed before that change, which nobody else has checked.
Some defaults were still changed, so [one rule has since replaced this fix](rare_sql_forms_answered_wrongly.md).
