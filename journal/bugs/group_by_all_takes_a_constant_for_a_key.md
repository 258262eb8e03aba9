# GROUP BY ALL took a computed constant for a key, so a count of no rows had no row

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `SELECT 1 + 1, count(*) FROM a WHERE id < 0 GROUP BY ALL` gave no row, where DuckDB gives one with a count of 0. So did a subquery in the place of `1 + 1`. It has no script.

**Cause.** DataFusion groups by whatever is not an aggregate. Databases disagree on whether that should include constants, so a plain one was refused already, but a computed one was not.

**Fix.** `GROUP BY ALL` is refused if it has keys and none of them uses a column (`guard/groups.rs`). The remedy is to list the keys, or to leave the clause out.

**Test.** Two refusals "list the keys" in `tests/test_forms.py`, which were seen to fail first.

**Cost.** Such a statement is refused even if there are rows, and it would have been answered rightly.

**Independent check.** About twenty forms of `GROUP BY ALL` were compared with DuckDB, and none was grouped wrongly. But a subquery that uses the row is no constant,
and as the only key it was refused too. That is [now mended](three_sql_forms_refused.md). Both refusals of the test failed on a build from before the fix.
