# Only known SQL is allowed

## The problem

The parser reads many dialects, and DataFusion passes over much of what it reads. We [refused each such clause](0051-what-the-last-read-found.md)
as we met it. To see what was left, I read the planner's source, wrote 1,115 statements against it, and ran them in DuckDB too.

## The options

| | refusing known faults | allowing known forms |
|---|---|---|
| the same answer as DuckDB | 707 | 724 |
| another answer | 69 | 14 |
| an answer where DuckDB refuses | 49 | 12 |
| refused | 290 | 365 |
| lines in `guard` | 912 | 1,613 |

Where DuckDB lacks a form, or ignores it too, it was given the same thing in other words. The statements were written to find faults,
so these are not rates. A third way was to patch the planner, which we would have to do again at each upgrade. It was not tried.

## The choice

[`guard/allowed`](../crates/sql/src/guard/allowed) takes each allowed form apart with no `..`. A field that the parser gains does not compile,
and a variant that it gains is refused. Of the 55 answers that were put right, 21 are now refusals, and 34 are right.
The price is 17 statements that were right and are refused, such as `sum(n ORDER BY id)` and a `RANGE` on a `SMALLINT`.

The 14 that still differ are conventions, or orders that SQL leaves open. Four are a null where DuckDB's `corr` or `regr_slope`
has a NaN, and the rest are [stated](../docs/reference/sql.md). The 12 are forms such as `VALUES ROW(1, 2)`. The cases are in `tests/test_forms.sql` and beside it.

## Wrong guesses

**I guessed that the list would be enough.** The worst faults were in forms that we must allow, and showed only when those were checked.

| what was wrong | why | what was done |
|---|---|---|
| `t2 - t1 > INTERVAL '2 days'` never held | Arrow compares months, then days, then the rest, and a difference has only a rest | intervals are made canonical, as floats are |
| `a UNION (SELECT -id ... ORDER BY id LIMIT 3)` sorted by `-id` | the right side is given the left's names | it is [put in a subquery](../crates/sql/src/exact/rephrase.rs) |
| in `HAVING` and `QUALIFY`, an `AS` hid a column of a subquery that had no name | a column without a table is taken for an alias | the subquery is given a name |
| `-INTERVAL '1 day 2 hours'` negated only the day, and `VARCHAR(2)` cut nothing | a minus is put before the text, and the length is passed over | rephrased |
| the `EPOCH` of a difference lost its fraction | it is counted in whole seconds | it is taken of an interval |
| `RANGE 2 PRECEDING` on a date went back too far, and on an unsigned key was wrong at zero | the offset is made into whatever type the key has | [refused by type](../crates/sql/src/guard/types.rs) |

So the class of ignored clauses is closed, but not that of wrong answers. Each of these depends on names or types, which syntax does not show.

**I guessed that the code would shrink.** It grew, for it now names what is right as well. The mending of names, sorts and the dialect stays too.
