# A few honest statements in which two things have one name were refused

**Found by** a developer or a checker (the record does not say which).

**How it showed.** The script `rare_sql_forms_refused`, which was a known issue, listed six. They select a column twice, as `SELECT ra, *` does, or give an alias the name of a table or of a column that is
also selected or sorted by. One has a `WITH` table inside another of the same name, and one has named windows that differ only in their subqueries.
A search found more: `SELECT id, n FROM a UNION SELECT n + 1, id FROM b`, `SELECT (SELECT count(*) FROM b), count(*) FROM a`, `SELECT fit.id AS id FROM t ORDER BY t.id`,
and a `HAVING` or an `ORDER BY` on a key of `GROUP BY ALL` that has an alias. No answer was wrong.

**Cause.** DataFusion finds columns by name, and wants every name in a step to be unique.

**Fix.** Each is given a name of its own while it is planned, in `crates/sql/src/exact`. `repeats.rs` marks a repeated column, and the mark is taken off in the answer.
`with.rs` renames an inner `WITH` table before the statement's size is checked, so that the checks cannot take it for the outer one. The rules for
[sorts](order_by_a_hidden_column_refused.md) and [subqueries](aggregates_with_different_subqueries_refused.md) now cover the other forms, and `GROUP BY ALL` is written out by places.

**Test.** The statements under "Two things with one name" and "A key of a GROUP BY ALL" in `tests/test_forms.sql`, `test_columns_with_one_name_are_told_apart_in_the_answer`
in `tests/test_forms.py`, and the last test of `tests/test_nested_columns.py`. They were seen to fail first, but for the last of those statements, which shows what still works.

**Cost.** None. A name that could mean two columns is still refused, as sql.md says. That is so if two things have the same `AS`, if an `ORDER BY` uses the bare name,
or if the two are columns of a subquery or a `WITH` table, even one whose reader never uses the name. Two `*` that select the same columns are still refused too.

**Independent check.** About ninety statements with repeated names were compared with DuckDB: with `USING`, `DISTINCT ON`, `QUALIFY`, set operations whose sides have their own order,
and `WITH` tables that hide others in either case. None had a wrong answer, no mark reached an answer's names, and this fix newly refused none of them.
A subquery that has its own `WITH`, and whose column has the name of another selected column, is still refused until it is given an `AS`.
