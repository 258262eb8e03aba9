# An ORDER BY sorted by a key that is a subquery, in place of the query's own aggregate

**Found by** a developer, while mending another bug.

**How it showed.** `SELECT (SELECT count(*) FROM b) AS k, f, count(*) FROM a GROUP BY 1, 2 ORDER BY count(*)` gave its rows in the wrong order. 5aa71dc does too.
It was found while [a refusal](three_sql_forms_refused.md) was being mended, and has no script. Two more refusals were found with it: a key that is a subquery of the row and gives a value,
unless it came from `GROUP BY ALL` and had an `AS`; and a `HAVING` that uses a subquery among the keys of a `GROUP BY ALL`.

**Cause.** DataFusion names a subquery after its column, and finds an aggregate of an `ORDER BY` by its name. So it found the key.

**Fix.** In a query that has a `GROUP BY`, a subquery that gives a value is planned under a name that no aggregate has (`exact/alike.rs`). The answer shows the usual name.
Inside the function that names it, DataFusion also accepts it as a key. The named keys of a `GROUP BY ALL` are now listed by their places beside a subquery too (`exact/rephrase.rs`).

**Test.** The statements under "An aggregate in an ORDER BY is not taken" and "A subquery may be a key in any spelling" in `tests/test_forms.sql`. The first two of the former were seen in the wrong order first,
and all five of the latter were seen to be refused.

**Cost.** [Two rare statements](subquery_beside_groups_refused.md) that had been answered were refused, until that was mended too. An error or an `EXPLAIN` may show the longer name.

**Independent check.** Twelve subqueries were each put in 22 statements, most of them grouped, and compared with DuckDB. Every grouped one had its answer or was refused.
One with no `GROUP BY` had [another order, as it has in 5aa71dc](order_takes_a_subquery_for_a_column.md).
