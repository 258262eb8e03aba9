# A column that a join shares could be the second table's in a HAVING, or be called ambiguous

**Found by** an independent tester of the fixes.

**How it showed.** After `a JOIN b USING (n)`, a bare `n` is [the first table's](../../docs/reference/sql.md). But if `b.n` was selected and `a.n` was not, it was the second table's in a `GROUP BY`, a `HAVING`, a `QUALIFY`, a `DISTINCT ON` or an `ORDER BY`.
With integers in `a` and doubles in `b`, `HAVING max(n) / 2 = 1` divided doubles, and lost a row. Also, `-n` was refused as ambiguous if the join was in brackets, or in an `ORDER BY` beside `n AS n`.

**Cause.** `SELECT b.n ... GROUP BY n` is allowed, and it worked by taking that `n` for `b.n`.

**Options.**
- Always take `a.n`, and refuse that statement, as DuckDB does. It is the least code, but breaks statements that were right.
- Cast `b.n` to the type of `a.n`. The step that finds names has no types, and a long id would not survive a double.
- Always take `a.n`, and group by both columns where a statement groups by one and uses the other. Chosen. The join makes them equal, so the groups stay the same.

**Fix.** `sql/src/exact/shared.rs` writes the first table's name in front, in every clause, before any other step sees the name.

**Test.** The statements under "A column that a join shares has the first table's type" in `tests/test_forms.sql`.

**Cost.** Two different values of one column can equal one of the other, as two long ids can equal one double. A statement that groups by the double and uses the id outside an aggregate then gets a group for each id. It has no other meaning. Beside `GROUP BY ALL` no key can be added, so there such a statement is refused. So is `SELECT DISTINCT b.n ... ORDER BY -n`, whose key is now a column that it does not select. Some subqueries that were asked for `a.n` are now answered.

**Independent check.** Fourteen uses of a bare `n` were put over nine joins, among them `NATURAL`, bracketed and of three tables, and [compared with DuckDB](sort_by_an_aggregate_takes_the_group.md). No answer differed.
