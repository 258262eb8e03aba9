# A number as the default of lag or lead becomes a day of 1970

**This is open.** An independent check found it, and no fix has been tried yet.

**How it shows.** In `number_as_a_default_date`, `lag(day, 1, 2021-01-01)` gives 1975-07-13 for the first row, because the unquoted date is the number 2019. DuckDB refuses the statement.

**Cause.** The default is cast to its column's type. The rule that [a date cannot be mixed with a number](bug-date_and_text_in_one_column.md) is not applied to it.

**What could fix it.** Pass the types of the column and its default to `types_to_mix_in`, in `query/src/coercion.rs`, for the sake of its refusal. Meanwhile, write the date in quotes.

**Its test** is [`number_as_a_default_date.py`](../tests/known_issues/number_as_a_default_date.py), which is expected to fail.
