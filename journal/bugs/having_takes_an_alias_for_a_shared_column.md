# In a HAVING or a QUALIFY, an alias was taken for a column that a join shares

**Found by** a run of random SQL statements.

**How it showed.** `SELECT -n AS n, count(*) FROM a JOIN b USING (n) GROUP BY a.n HAVING n > 3` gave no rows, without a
word. With one table, the same `HAVING` tests the column. A random statement that was refused for a nested aggregate led
to it. It has no script.

**Cause.** DataFusion finds a column of a `USING` or a `NATURAL` join in both tables. It then leaves the name without a
table, and replaces every such name with the alias.

**Fix.** Such a name is given its first table's (`sql/src/exact/spelling.rs`).

**Test.** The statements under "In a HAVING or a QUALIFY" in `tests/test_forms.sql`.

**Cost.** `count(*) AS n ... USING (n) GROUP BY band HAVING n > 3` is now refused, as it is for one table that has a
column `n`. Give the count another name.

**Independent check.** `HAVING` and `QUALIFY` after `USING` and `NATURAL` had DuckDB's rows. If the first table was a subquery with no
name, the statement was refused, which is [now mended](alias_in_order_by_refused.md). The new refusal is fair: `n` is then both a column and an
alias, and the two can give different rows. PostgreSQL's rule is the column, while DuckDB answers with the alias.
