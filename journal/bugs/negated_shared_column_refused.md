# A negated column of a USING was called ambiguous in a GROUP BY

**Found by** a developer, with random statements that checked [another fix](rare_sort_keys_beside_groups.md).

**How it showed.** `SELECT -n, count(*) FROM a JOIN b USING (n) GROUP BY -n` was refused, because `n` was said to be ambiguous. So was `-n` in a `HAVING` or a `QUALIFY`.

**Cause.** DataFusion asks for the type of a negated value before it has learnt that the join makes the two columns one.

**Fix.** In those three clauses, every bare column that a join shares gets its table's name in front (`shared_in_full`, in `sql/src/exact/spelling.rs`). Before, that was done only where an `AS` had the same name.

**Test.** The statements under "A column that a join shares may be negated" in `tests/test_forms.sql`. They were seen to fail first.

**Cost.** None.

**Independent check.** Of 2,500 random statements over `USING` and `NATURAL` joins, 199 that had been refused now had DuckDB's answer. One that DuckDB refuses too was newly refused. Nine had another answer than DuckDB's, and each of those had an `AS` that hid the column in a sort key. If the two columns differ in type and the second table's is selected, a bare name in a `HAVING` or a `QUALIFY` meant the second table's, as it did before the fix. `-n` was still called ambiguous in the select list of a join in brackets, and in an `ORDER BY` beside `n AS n`. Some computed columns with no `AS` are now called `sum(n)` where they were `sum(a.n)`. The first two of those faults [were fixed later](shared_column_in_rare_places.md).
