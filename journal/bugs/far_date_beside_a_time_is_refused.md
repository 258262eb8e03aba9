# A far date beside a time, and a time with no seconds, were refused

**Found by** a developer, while trying every refusal of honest SQL that the journal admitted.

**How it showed.** `coalesce(t, DATE '9999-12-31')` was refused for a column in microseconds, and so were a `CASE` and a `UNION` of the two. So was `TIMESTAMP '2024-06-01 04:00'`, though that text worked beside most columns.

**Cause.** DataFusion gives a date and a time the type of nanoseconds, which end in 2262. And only casts to microseconds went through our reader of times.

**Fix.** Dates and times share microseconds, unless the times are finer (`type_beside_dates` in `query/src/coercion.rs`). Every constant that is cast to a time goes through the one reader.
A difference of a time and a date is still in nanoseconds, because `CAST(t - d AS BIGINT)` would otherwise silently change its unit. sql.md has the remedy.

**Test.** The statements under "A time may leave out its seconds" in `tests/test_forms.sql`. All fail without the fix.

**Cost.** Such a mixed column has another unit than before.

**The other admitted refusals.** Thirteen sorts by a hidden column, four subqueries with their own `WITH` and two named windows that differ only in their subqueries all had DuckDB's answers, so earlier fixes had closed them.
Two `*` that overlap are refused as sql.md says. [One form of `GROUP BY ALL`](three_sql_forms_refused.md) is still refused, with a remedy. A sort that has a `LIMIT` is no longer told to add one.
