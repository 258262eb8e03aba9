# An ORDER BY takes a subquery that has no AS for the table's column of the same name

**This is open.** An independent check of [a related fix](bug-order_takes_a_subquery_for_an_aggregate.md) found it. Commit 5aa71dc has it too. No fix has been tried, for lack of time.

**How it shows.** `SELECT (SELECT n FROM t ORDER BY id LIMIT 1), id FROM t ORDER BY n, id` is sorted by the subquery's value, and so only by `id`. DuckDB sorts by `t.n`.
So it is with `ORDER BY n + 0`, and with a `LIMIT` other rows are returned. `ORDER BY t.n` is refused as ambiguous.
[The reference](../docs/sql.md) says only of a name given by `AS` that it hides a column's. With a `GROUP BY`, the same statement has DuckDB's order.

**Cause.** DataFusion names a subquery after its column, so the answer has a column `n`, and an `ORDER BY` looks among the answer's columns first.

**What could fix it.** `exact/alike.rs` plans a subquery under a name of its own only beside a `GROUP BY`. It could do so in any query that has an `ORDER BY`,
once [the refusals that this brings](bug-subquery_beside_groups_refused.md) are mended.

**What to do meanwhile.** Give the subquery another name with `AS`. The order was then right.

**Its test** is [`order_takes_a_subquery_for_a_column.py`](../tests/known_issues/order_takes_a_subquery_for_a_column.py), which is expected to fail.
