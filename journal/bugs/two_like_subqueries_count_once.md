# Of two nested subqueries that read alike and had no names, one was left out

**Found by** a developer, by reading.

**How it showed.** It was found by reading DataFusion's rules. `SELECT k + 1 AS k FROM (SELECT k + 1 AS k FROM (...))`
added 1 only once.

**Cause.** DataFusion drops the second of two projections whose expressions are equal. That can be so only where the
columns belong to no table.

**Fix.** A subquery that has no name is given one, which its columns keep if they had no table
(`sql/src/exact/fence.rs`).

**Test.** The statements under "Each of two subqueries that read alike takes effect" in `tests/test_forms.sql`.

**Cost.** Two more steps in the logical plan of such a subquery.

**Independent check.** Columns without a table had [a second consequence](order_by_takes_a_subquerys_column.md), so
they now keep the name that they are given.
