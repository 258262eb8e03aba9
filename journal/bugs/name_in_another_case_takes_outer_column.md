# A bare name in a subquery meant the outer table's column if the subquery's table had it in another case

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `name_in_another_case_takes_outer_column.py` showed it. With `ID` in an upload, `id IN (SELECT id
FROM upload)` gave the whole catalog, and a `NATURAL JOIN` became a cross join.

**Cause.** A name that the statement's tables spell in two ways was left as written. DataFusion compares names exactly,
and looks in the outer query when it finds no column. It also does so when it finds two, so an ambiguous name in a
subquery silently meant the outer column.

**Fix.** `sql/src/exact/spelling.rs` looks each name up scope by scope, from the innermost outwards, and gives it the
spelling of what it finds. It replaces the narrower rule that only ADQL had. `USING` and `NATURAL` match names in any
case.

**Test.** `tests/test_spelling.py`, and `test_a_bare_name_in_a_subquery_is_the_uploads_though_its_case_differs` in
`tests/web/test_tap.py`.

**Cost.** Names whose meaning is in doubt are refused: one that two tables of a subquery have, another case of a name
that one table has in two cases, and names that differ only in case in `UNION BY NAME`, or in a `NATURAL` or `USING`
join whose right side is a subquery or a `WITH` table.

**Independent check.** Its script passes. About 70 statements were compared with DuckDB, and three faults were found and
mended, with cases in `tests/test_spelling.py` that were seen to fail. `id IN (SELECT "id" FROM upload)` still gave the
whole catalog, and is now refused. `SELECT -s.id AS ID ... ORDER BY id` sorted by the table's column if the tables had
both spellings. And a quoted name was not found once `USING` had given it another case.

**A second independent check.** One test used to expect `id IN (SELECT "id" FROM targets)` to mean the outer `id`, though `targets` has it in another case, and
now expects a refusal. That is as strict, and the refusal is fair: the old answer was every row, which is this very bug. The outer column
is still tested, as `s."id"`.
