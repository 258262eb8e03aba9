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

## Values, groups, windows and orders

These too are DataFusion's or Arrow's. The code is in `crates/sql/src/exact` and `crates/query/src/numbers.rs`.

| what was wrong | why | what was done |
|---|---|---|
| `mag < 20` held for a NaN whose sign is set, in a `where` too | Arrow orders floats by their bits | whatever is compared, sorted, grouped or joined is first made canonical |
| a group's `min` or `max` forgot what came before a NaN | any value replaces a NaN, and the start is finite | floats are aggregated as integers of the same order |
| one NaN spoiled every later sum of a sliding window | rows that leave are subtracted | two stacks, which only add |
| `id * 2` and `sum(id)` wrapped round | its kernels do | an error |
| `n IN (1, 2) AND n IN (3, 4)` was false for a null, and a rounding cast was dropped from a comparison | its algebra | our own simplifier |
| an aggregate of no rows survived a false condition | the condition was pushed below it | rule guarded |
| `CAST(n AS TEXT)` was taken for `n`, and `(a + b) * c` for `a + b * c` | a name leaves out casts and brackets | fuller names |
| a sort lost an `OFFSET` below it, or was left out above an outer join | it reasons wrongly about orders and constants | an operator that hides them |
| a window was refused as unsorted | the same, and it cannot reason about some keys | the same, and keys are computed beforehand |

**NaNs are as in PostgreSQL**: all equal, and above every number. Making them canonical at ingest would have
changed what is stored, and missed those that a statement computes. IEEE's rule, that every comparison fails,
gives no order to sort by. The price is that `mag > 20` holds for a NaN.

**The simplifier was replaced, not guarded.** Its rules cannot be left out one by one. Ours folds constants,
expands `BETWEEN` and `coalesce`, and moves `NOT` inwards. So a distance that is repeated in each branch of an
`OR` is no longer factored out. We guessed that `x = 0` would fail for `-0.0`. It did not: DataFusion mends
zeros in comparisons, though not in sorts.

Milliseconds of CPU on 4 million rows, one in fifty a NaN. Each is the median of 15, in each of two runs, on a
busy machine. The earlier build also lacks the pacing of operators, so not all of the gap need be from this.

| statement | before | after |
|---|---|---|
| a count where `mag < 20` | 39, 41 | 51, 49 |
| `min` and `max` by group | 129, 133 | 174, 165 |
| `sum(id)` | 30, 26 | 72, 73 |
| the ten brightest | 104, 102 | 140, 142 |
| a sliding mean of 200,000 rows | 193, 196 | 312, 335 |

With a cast to widen the ids, `sum(id)` took 126 and 116.

The cases are in `tests/test_numbers.py`, and DuckDB gives their rows. Most failed before the change. After it,
19,674 fresh random statements gave no wrong answer. Still refused, with DataFusion's own message, are two
aggregates that differ only in the brackets of an `AND` or `OR`, `sum(DISTINCT ...)` over a sliding window,
and some uses of `DISTINCT` in the `bit_` aggregates.

## What a later reading found

Random statements put brackets round everything, and seldom hold two expressions that differ only in them. So they
missed five wrong answers, which turned up in a few hundred statements written by hand and compared with DuckDB.

| what was wrong | why | remedy |
|---|---|---|
| `ORDER BY a OR b AND c` sorted by a selected key `(a OR b) AND c` | only arithmetic had fuller names | every bracket that matters has one, which also ends the refusal above |
| `ORDER BY n / 4` sorted by a selected key `n / CAST(4 AS DOUBLE)` | a constant's cast had no fuller name | every cast has one |
| `ORDER BY avg(mag) - (SELECT avg(mag) FROM t)` sorted by zero | a subquery has its column's name, and an `IN` is named only `IN` | in a sort key the one gets a name of its own, and the other is refused unless the key is selected |
| `a IS DISTINCT FROM b AND c` compared `a` with `b AND c` | the parser takes all that follows | our dialect ends it at the `AND` |
| `flags >> 3 & 1` was `flags >> (3 & 1)` | the parser binds `&` more tightly | refused without brackets, for C and PostgreSQL disagree on `flags & 1 << 3` |
