# An ORDER BY took a subquery that has no AS for the table's column of the same name

**Found by** an independent check of another fix.

An independent check of [a related fix](order_takes_a_subquery_for_an_aggregate.md) found it. Commit 5aa71dc has it too.

**How it showed.** The script was `order_takes_a_subquery_for_a_column`. `SELECT (SELECT n FROM t ORDER BY id LIMIT 1), id FROM t ORDER BY n, id` is sorted by the subquery's value, and so only by `id`. DuckDB sorts by `t.n`.
So it is with `ORDER BY n + 0`, and with a `LIMIT` other rows are returned. `ORDER BY t.n` is refused as ambiguous.
[The reference](../../docs/reference/sql.md) says only of a name given by `AS` that it hides a column's. With a `GROUP BY`, the same statement has DuckDB's order.

**Cause.** DataFusion names a subquery after its column, so the answer has a column `n`, and an `ORDER BY` looks among the answer's columns first.

**Fix.** `exact/alike.rs` planned a subquery under a name of its own only beside a `GROUP BY`. It now does so too in a query that has an `ORDER BY` and selects a subquery without an `AS`.

**Test.** The cases under "A subquery that has no AS" in `tests/test_forms.sql`. The first two failed without the fix.

**Cost.** By reading, [the refusal to use such a column from outside](subquery_beside_groups_refused.md) then applied to those queries too. It has since been mended.

**Independent check.** The statements above now have DuckDB's order. [Two other spellings did not](rare_sql_forms_answered_wrongly.md), and were mended later.
