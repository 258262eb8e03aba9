# A table inside a subquery with no name was taken for the outer table of that name

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `SELECT id, (SELECT count(*) FROM (SELECT band FROM a WHERE good) WHERE band = a.band) FROM a` gave every row the same count,
without a word. Joins of such subqueries were refused if they read the same table, or computed columns of the same name, as in
`FROM a JOIN (SELECT band, avg(mag) AS m FROM a GROUP BY band) USING (band)`. It has no script.

**Cause.** DataFusion leaves the columns of a subquery with no name with the tables that they came from. So `a.band` was the inner `band`.

**Fix.** Such a subquery is given a name if it shows a name that another table in sight shows too (`sql/src/exact/unnamed.rs`). Others are left as they were,
so that `SELECT * FROM (SELECT a.id, b.id ...)` still gives `a_id` and `b_id`.

**Test.** The statements under "A table's name means that table" and "Subqueries with no name may read the same table" in `tests/test_forms.sql`, which were seen
to fail first, and the last test of `tests/test_spelling.py`.

**Cost.** In those cases a table inside the subquery can no longer be named from outside it, which standard SQL never allowed. If two such columns share a name in an answer,
they come back as `subquery_1_p` and `subquery_2_p`.

**Independent check.** Among [265 statements](star_moves_a_shared_column.md), such subqueries read the outer table directly, through a `WITH`, under an alias in another case, and beside a join.
Each had DuckDB's answer, or was refused for where its subquery stood. The test was later run on 5aa71dc, where all nine of its statements and its test of spelling failed.
