# Two aggregates that differed only in their subqueries were refused

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `SELECT count(*) FILTER (WHERE id IN (SELECT id FROM b)), count(*) FILTER (WHERE id IN (SELECT id FROM c)) FROM a` failed with
"duplicate unqualified field name", even with aliases. Two windows or two keys of a `GROUP BY` did the same, and so did
`SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)`. Beside another aggregate in a `GROUP BY`,
`bit_xor(DISTINCT n)` failed too. It has no script.

**Cause.** DataFusion names a subquery after its column, and calls every `IN` just that. Its `bit_xor` for many groups knows nothing of `DISTINCT`.

**Fix.** Different subqueries there are given different names (`sql/src/exact/alike.rs`), and `bit_xor` takes each group by itself (`query/src/xor.rs`).

**Test.** The statements under "Aggregates, windows and groups that differ only in their subqueries" in `tests/test_forms.sql`, which were seen to fail first.

**Cost.** If such a column has no alias, its name may have more brackets. `bit_xor` over very many groups is slower, which was not measured.

**Independent check.** Pairs of subqueries that differ only inside were put in `FILTER`, `HAVING`, `GROUP BY`, `ORDER BY` and the select list, and none was taken for the other. Two named windows
that differ only so are still refused. A column with no alias may have `named(...)` in its name. The test was later run on 5aa71dc, where all eight of its statements failed.
