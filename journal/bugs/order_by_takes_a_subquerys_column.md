# ORDER BY sorted by a subquery's column, and not by the selected column of that name

**Found by** a run of random SQL statements.

**How it showed.** `SELECT q AS p, p AS r FROM (SELECT ...) ORDER BY p LIMIT 4` gave the first rows by `r`, without a
word. So did `ORDER BY 1`. It took a subquery with no name. It was found among [random nested
unions](further_differences_in_unions.md), and 5aa71dc has it too. It has no script.

**Cause.** DataFusion replaces each key of a sort with the selected column that is computed in the same way. A column of
a subquery with no name belongs to no table, so the key `p` could not be told from the `p` in `p AS r`.

**Fix.** Every such column is given a table, `(subquery)`, which is taken out of the names of the answer again
(`sql/src/exact/fence.rs`). The random statements now use names that hide each other, where they used a new name for
each column.

**Test.** The statements under "An ORDER BY means the selected column" in `tests/test_forms.sql`.

**Cost.** `(subquery)` may show in an `EXPLAIN` or in a message. The fix made DataFusion refuse `ORDER BY sum(x)` for
such a subquery if `x` was also an alias, as it already did for tables. That is [mended for
both](alias_in_order_by_refused.md).

**Independent check.** Exchanged names were tried with `DISTINCT`, `WITH`, `VALUES`, a union, two subqueries, a subquery within another,
and a key in brackets or given by its place. All had DuckDB's order, and five of them are wrong in 5aa71dc. Two subqueries with no name that
both compute a column `p` could not be joined, which is [mended](unnamed_subquery_hides_outer_table.md).
