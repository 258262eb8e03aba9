# A subquery could not use a column that the outer query's join shares

**Found by** a run of random SQL statements.

**How it showed.** `SELECT n FROM a JOIN b USING (n) WHERE EXISTS (SELECT 1 FROM q WHERE q.id = n)` failed with "No field named n". Two of
[the random statements](../richer-random-statements.md) found it, with the seeds 20202118 and 20312338 in the worlds 2020 and 2031. It has no script.

**Cause.** DataFusion finds the name in both tables of the join, and takes that for not finding it.

**Fix.** Such a name is given the first table's (`shared_around` in `sql/src/exact/spelling.rs`).

**Test.** The statements under "A subquery may use a column that the outer query's join shares" in `tests/test_forms.sql`, of which the first two were seen to fail first.
The others show that the subquery's own column still comes first, which a first form of the fix got wrong.

**Cost.** None.

**Independent check.** Twenty statements gave the subquery a table, an alias or a column of the same name as the outer one. Eighteen had DuckDB's answer, and one was refused. In the last, a `WHERE` named
an alias of its own select list. DuckDB takes that alias, but Skyweave takes the outer column, as standard SQL does. The test was later run on 5aa71dc, where two of its four statements failed.
