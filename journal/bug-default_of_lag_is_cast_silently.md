# The default of lag or lead is changed to fit its column, without a word

**This is open, and is a wrong answer.** An independent check of [the same bug for dates](bug-number_as_a_default_date.md) found it, and no fix has been tried yet.

**How it shows.** `default_of_lag_is_cast_silently` has one statement of each kind.

- For a column of timestamps, `lag(t, 1, 2021-01-01)` gives 2,019 microseconds after the start of 1970, because the unquoted date is the number 2019. A time of day takes a number in the same way. DuckDB refuses both.
- For a column of integers, `lag(id, 1, 1.5)` gives 1. DuckDB changes it too, but to 2.

**Cause.** The default is cast to its column's type. `types_to_mix_in` refuses a number only beside a date, and the types that it gives are not applied to `lag` or `lead`.

**What could fix it.** In `query/src/coercion.rs`, refuse a number as the default for any column of times, and bring a column of numbers and its default to one type, as `coalesce` does.
Meanwhile, write a time in quotes, and cast a column of integers to `DOUBLE`.

**Its test** is [`default_of_lag_is_cast_silently.py`](../tests/known_issues/default_of_lag_is_cast_silently.py), which is expected to fail.
