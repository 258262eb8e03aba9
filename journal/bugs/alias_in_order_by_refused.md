# An ORDER BY was refused if an alias had the name of a table's column

**Found by** a run of random SQL statements.

**How it showed.** `SELECT band, max(n) AS n ... GROUP BY band ORDER BY max(n)` was refused with a message of
DataFusion's. Inside a subquery, an `ORDER BY` of aliases that two joined tables also had as columns could be refused
for using the outer row. 5aa71dc does both. It has no script.

**Cause.** DataFusion takes the name for the alias even inside an aggregate. And where it finds a name twice, it looks
in the query around.

**Fix.** Inside an aggregate or a window, such a name is given its table's (`sql/src/exact/sorts.rs`). A key that is
just an alias is replaced with its place in the select list (`sql/src/exact/rephrase.rs`).

**Test.** The statements under "Inside an aggregate or a window" in `tests/test_forms.sql`, and the one just above them.

**Cost.** None.

**Independent check.** Aggregates with `FILTER`, and over a join with `USING`, had DuckDB's order. But the statement was still refused if the
column came from a subquery with no name that selects a table's column, or if there was a `HAVING` too. Such a subquery is now named before
any name is looked up (`sql/src/exact/unnamed.rs`), and the statements under "An alias does not hide a column of a subquery with no name" in
`tests/test_forms.sql` test it. `SELECT -id AS n, n AS id FROM t ORDER BY t.n, t.id` was refused as ambiguous, which is [mended](order_by_a_hidden_column_refused.md).
An alias could also be [taken for an aggregate](alias_is_taken_for_an_aggregate.md).
