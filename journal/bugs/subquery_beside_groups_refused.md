# Two rare uses of a subquery beside a GROUP BY were refused

**Found by** a developer and an independent check, after [the fix of a wrong order](order_takes_a_subquery_for_an_aggregate.md) that had caused them.

**How it showed.** The script `subquery_beside_groups_refused` had one statement of each kind.

- A grouped or sorted query selected a subquery without `AS`, and the query around it used that column by the name that it has inside the subquery.
- A `GROUP BY` had the very same subquery as a key twice.

**Cause.** In the first, the column kept the name under which it is planned, and only the answer took that off. In the second, each of the two keys was given a join of its own.
They were then no longer equal, but still had one name, which DataFusion refuses.

**Fix.** When a query is read as a table, its subqueries get their usual names back, unless another column has that name (`show_usual_names`, in `sql/src/exact/alike.rs`).
Equal keys share one join (`sql/src/subqueries/mod.rs`).

**Test.** The statements under "Read as a table" and "The same subquery may be a key twice" in `tests/test_forms.sql`. All five were seen to fail first.

**Cost.** One more step in the logical plan of such a table. From outside, that name hides a column of a query further out, as it does in PostgreSQL and did in 5aa71dc. In DuckDB it does not.

**Afterwards.** An independent tester saw a sort key ignored beside a subquery that was a key of the groups. That was [an older bug](selected_sort_key_loses_its_subquery.md), and is mended.

**Independent check.** Six new statements of these two kinds were answered rightly. They used a `WITH`, a limit, places as keys, and correlated subqueries that were equal or only alike.
