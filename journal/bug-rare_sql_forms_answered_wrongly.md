# A few rare statements still get another order, or another default of lag

**This is open, and these are wrong answers.** An independent check of two fixes found them. Commit 5aa71dc has them too.

**How it shows.** `rare_sql_forms_answered_wrongly` has the first three.

- `(SELECT (SELECT n FROM o LIMIT 1), id FROM t) ORDER BY n` is sorted by the subquery, and not by `t.n`. So is the same statement with no outer brackets and a `+` before the subquery.
- A default of `lag` loses its fraction of a second if its column has whole seconds.
- A default of `1e300` becomes infinity for a column of 32-bit floats. A default in quotes is cut to fit its column, as it is in DuckDB.

**Cause.** [The fix for the order](bug-order_takes_a_subquery_for_a_column.md) looks for a subquery only in plain brackets, and for the `ORDER BY` only in its own query.
[The fix for the default](bug-default_of_lag_is_cast_silently.md) widens only integers, decimals and dates.

**What is left to try.** Pass an outer `ORDER BY` into the brackets, and look through a `+`, in `sql/src/exact/alike.rs`. Widen a column of times to its default's unit, in `query/src/coercion.rs`.
Meanwhile, give the subquery an `AS`, and cast the column.
