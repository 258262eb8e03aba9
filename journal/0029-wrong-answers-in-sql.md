# Wrong answers in SQL

## The problem

[SQL](0022-sql.md) was tested row for row against plain DataFusion. We guessed that this was enough, since the
new part was ours: the planning onto cells. It was not. Where DataFusion is wrong, both sides of that test are
wrong alike. Random statements, compared with DuckDB, gave wrong answers within the first thousands, and some
of the statements were everyday ones.

A wrong answer is never acceptable, and a refusal with a remedy is. We did not patch DataFusion. For each
fault we read its source for the cause, and then left a rule out, did the work ourselves, or refused.

## Joins, subqueries and set operations

All of these are DataFusion 55.3's own, and none was in the planning onto cells.

| what was wrong | why | what was done |
|---|---|---|
| a `WHERE` on one side of an outer join was tested on the other | the physical filter pushdown finds columns by name | rule left out |
| a projection over a filter took the wrong columns | the physical projection pushdown ignores the filter's own projection | rule left out |
| `=` paired nulls, or `IS NOT DISTINCT FROM` did not | a join has one flag for all its keys, and keys are moved between joins | such keys are made last of all |
| `ON a.n + b.n = c.n AND a.band = c.band` lost its first term | reordering the tables drops a key that fits no new join | rule left out |
| `NOT IN` lost its nulls when correlated, or under an `OR` | its anti join ignores the other terms, and its mark has two values | our own joins |
| a correlated subquery lost its `OFFSET`, window or empty aggregate | its condition is pulled up through them | refused |
| an outer column from a `UNION` of integers and floats was truncated | its type is noted before the union's is settled | refused |
| a key of a `GROUP BY` was dropped, or a window's peers differed | keys of an earlier group are taken to be unique after a join | it is made to forget them |
| `INTERSECT ALL` and `EXCEPT ALL` did not count copies | they are planned as semi and anti joins | refused |
| `USING` in an outer join gave nulls | the shared column is taken from one side | refused |

**Subqueries are now joined by our own code.** The other way was to refuse each shape that we saw fail. But
DataFusion's rules pull a condition up through whatever they do not know, so that list would have had no end.
Ours go through filters and projections, and refuse all else. `IN`, `ANY` and `ALL` become three `EXISTS`: a
row that compares true, a null in the subquery, and any row if the value is null. So no join needs to know of
nulls, and a `NOT IN` on a distance can be a match. `EXISTS` in a select list came with it. The price is up to
three readings of the subquery, and a limit on how deep they nest.

**A count of neighbours as a subquery is still refused**, now with the join to write instead. It needs an
identity for each outer row, and the join is the plan that we would want anyway.

**Uniqueness is forgotten twice**, for the SQL planner acts on it before the optimiser does. We guessed that
padding with nulls in an outer join was the fault, and wrote three cases for it. All three passed without the
fix. The fault is in the second `GROUP BY`.

The lost term and the truncated column were not among the first findings. A throwaway generator of joins and
subqueries led to them, on tables of five to nine rows with the same names and many nulls. The lost term
showed once in about 37,000 of its statements, so there may well be more of that rarity. After the last of these
changes, 23,500 more of them and 5,000 of the first kind had no wrong answer.

The cases are in `tests/test_joins_and_subqueries.sql`, and DuckDB gives their rows. Of the first 47 tests, 37
failed before the change. What leaving the rules out costs in speed was not measured.
