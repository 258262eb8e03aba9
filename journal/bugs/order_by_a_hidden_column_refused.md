# An ORDER BY could not name a table's column if an alias had that name

**Found by** an independent check of another fix.

**How it showed.** `SELECT round(mag) AS mag FROM a ORDER BY a.mag` was refused as ambiguous, and so was `SELECT -id AS n, n AS id FROM t ORDER BY t.n, t.id`.
`SELECT DISTINCT floor(mag) FROM a ORDER BY floor(mag)` was refused too, as if its key were not selected.
The first was found by [an independent check](alias_in_order_by_refused.md), and has no script.

**Cause.** DataFusion puts the missing column beside the selected ones, and then refuses to have both `a.mag` and `mag`.

**Fix.** The key is selected under a name of its own, and is left out again once the rows are sorted (`sql/src/exact/hidden.rs`).
A key that a `DISTINCT` selects, written in the same way, is replaced with its place (`sql/src/exact/rephrase.rs`).

**Test.** The statements under "An ORDER BY may name a table's column" in `tests/test_forms.sql`. All but the one with `abs` were seen to fail first,
and so was the first under "A DISTINCT may be sorted".

**Cost.** `(sort key 0)` may show in an `EXPLAIN`. That name has a character in it that Unicode never assigns, because a first form of the fix dropped a column that was called just so.

**Independent check.** Such keys were tried with groups, windows, set operations, brackets, `WITH` and lists of columns, and compared with DuckDB. The column called `(sort key 0)` was lost, and was seen
to be kept after the mending. Two rare forms are still refused as ambiguous: one whose `*` has the hidden name too, and one in a subquery whose outer table has it. The test was later run on 5aa71dc, where eight of the nine statements of its first group, and two of the three of its second, failed.
