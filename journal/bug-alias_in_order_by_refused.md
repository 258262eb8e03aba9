# An ORDER BY was refused if an alias had the name of a table's column

**How it showed.** `SELECT band, max(n) AS n ... GROUP BY band ORDER BY max(n)` was refused with a message of
DataFusion's. Inside a subquery, an `ORDER BY` of aliases that two joined tables also had as columns could be refused
for using the outer row. 5aa71dc does both. It has no script.

**Cause.** DataFusion takes the name for the alias even inside an aggregate. And where it finds a name twice, it looks
in the query around.

**Fix.** Inside an aggregate or a window, such a name is given its table's (`sql/src/exact/sorts.rs`). A key that is
just an alias is replaced with its place in the select list (`sql/src/exact/rephrase.rs`).

**Test.** The statements under "Inside an aggregate or a window" in `tests/test_forms.sql`, and the one just above them.

**Cost.** None.
