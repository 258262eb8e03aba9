# A USING in a subquery took a column out of another query's *

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `SELECT * FROM a JOIN b ON a.n = b.n WHERE a.id IN (SELECT a.id FROM a JOIN b USING (id))` had no `b.id`, without a word, and called
`a.id` just `id`. A `WITH` table or a subquery in the `FROM` did the same. A bare `id` in the outer query was not refused as ambiguous, but taken for `a.id`. It has no script.

**Cause.** To find the columns that a join shares, DataFusion looks through the whole plan, subqueries included, and compares only names.

**Fix.** Once a table in a `FROM` is planned, its joins no longer count as having a `USING`. A subquery in an expression that has one is first put
in a `FROM` (`sql/src/exact/using.rs`).

**Test.** The statements under "A USING in a subquery" in `tests/test_forms.sql`, and the refusal "Ambiguous" in `tests/test_forms.py`. All but the last four statements
were seen to fail first. Those show that such a subquery may still use the outer row.

**Cost.** None that was seen.

**Independent check.** Among [265 statements](star_moves_a_shared_column.md), a `USING` stood inside `EXISTS`, `IN`, `NOT IN`, `ANY`, `ALL` and subqueries that count, many of them tied to the outer row.
None was answered wrongly. Some were refused, such as one with an `OFFSET` or a `GROUP BY` above its use of the outer row. The test was later run on 5aa71dc, where six of its ten statements and its refusal failed.
