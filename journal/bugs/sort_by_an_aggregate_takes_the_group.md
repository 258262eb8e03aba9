# An ORDER BY that computed with an aggregate could sort by the group instead

**Found by** an independent tester of the last fixes.

**How it showed.** `SELECT n * 2 AS b, count(*) AS n FROM t GROUP BY n * 2 ORDER BY count(*) * 2` was sorted by the group. With `AS c` it was right.

**Cause.** DataFusion's `rewrite_in_terms_of_projection` works through a sort key from its leaves upwards. It replaces `count(*)` by the alias `n`. It then looks up the names in the resulting `n * 2` among the table's columns, gets the text `t.n * Int64(2)`, and finds a selected group of that name. So the aggregate is not the point. Any selected value whose alias is a column of a selected, computed group will do: another key (`id AS n`), a window, or the group itself (`-n AS n ... ORDER BY -(-t.n)`).

**Options.**
- Refuse such an alias beside a computed sort key. That would refuse the ordinary `SELECT floor(mag), avg(mag) AS mag ... ORDER BY -count(*)`, which was right.
- Add `HAVING true`, which hides the table's columns from that look-up. It fails if `n` is also a key by itself.
- Wrap the aggregates of the key in a function with another name. It misses aliases of values that are not aggregates, and finding those in the syntax means guessing whether two texts are one value. A wrong guess is a wrong answer.
- Rename the alias, and give the name back afterwards. That is easy only in the outermost query.
- Select the value a second time, in front, under a hidden name. Chosen. DataFusion substitutes the first alias that it finds, so the clashing one never enters a key, and no texts have to be compared.

**Fix.** `sql/src/exact/decoys.rs`. The hidden column is dropped by the code that drops hidden sort keys. Places in the `GROUP BY` and the `ORDER BY` are shifted to make up for it.

**Test.** The statements under "A part of a sort key that is selected under a column's name" in `tests/test_forms.sql`.

**Cost.** One more patch, which [one rule for names](../0085-one-rule-for-names.md) would delete. A value that needs such a copy and holds a subquery that needs one too is refused, or the copies could double at each level. In such a statement, the message for a place beyond the select list counts the hidden columns too.

**Independent check.** This and [the shared column](shared_column_in_rare_places.md) were tried with 231 generated statements, with aliases in other cases and in quotes, windows, `DISTINCT`, subqueries and `WITH`. The last release answered 53 of them differently from DuckDB. This build answers 147 as DuckDB does and none differently. It refuses 77 that DuckDB answers, most for a `ROLLUP` or an outer join with `USING`, and the last release answered none of those rightly.
