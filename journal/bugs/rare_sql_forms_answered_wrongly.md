# A few rare statements got another order, or another default of lag

**Found by** an independent check of two earlier fixes. A second one found the rounded ids.

**How it showed.** The script was `rare_sql_forms_answered_wrongly`.

- `(SELECT (SELECT n FROM o LIMIT 1), id FROM t) ORDER BY n` was sorted by the subquery, and not by `t.n`. So was the same statement with no outer brackets and a `+` before the subquery.
- A default of `lag` lost its fraction of a second if its column had whole seconds, and `1e300` became infinity for a column of 32-bit floats. A default in quotes was cut to fit its column.
- A whole default that was no bare number, such as `CAST(0 AS DOUBLE)` or `-0.0`, made floats of a column of long ids, and so rounded them. Unlike the others, that was not in 5aa71dc, but came with an earlier fix.

**Cause.** [The fix for the order](order_takes_a_subquery_for_a_column.md) looked for certain spellings of a subquery and its `ORDER BY`.
[The fix for the default](default_of_lag_is_cast_silently.md) knew certain pairs of types, and took only a bare number for a constant.

**Fix.** Each is replaced by one rule.

- Within its own query, every subquery that gives a value has a name that nothing else has (`sql/src/exact/alike.rs`). An `ORDER BY` after brackets is also moved into them, unless they have their own, a limit or a `WITH` (`exact/rephrase.rs`).
- A default is computed, and is cast to its column's type and back. If it is then no longer the same, the column is given a wider type in which it is. If there is none, the statement is refused (`exact/defaults.rs`).

**Test.** The statements under "A subquery that has no AS" and "An ORDER BY after brackets" in `tests/test_forms.sql`, and `tests/test_defaults.py`. Seven of the former and 21 of the latter were seen to fail first.
Then 7,000 [random statements](../richer-random-statements.md) were run, in the new worlds 4101 to 4104 and 4201 to 4203. Of them, 6,907 had DuckDB's answer, and none had another.

**Cost.** The `ORDER BY` of a `UNION` can no longer name a subquery that has no `AS`, and a `UNION BY NAME` no longer takes one for a column. Both are as in DuckDB.
A column of 32-bit floats becomes doubles beside a default such as `99.9`. A default for which there is no room, such as `2` for a column of booleans, is refused.
As before, a column of integers becomes doubles beside `1.5`.

**Afterwards.** An independent tester found that moving an `ORDER BY` into brackets spread two wrong refusals to statements that had been answered, and that the new names of subqueries spread a caught panic to one more form.
Those are [mended](order_by_position_of_a_grouped_value.md). So is a default of `-1.0` that [still rounded unsigned ids](lag_rounds_unsigned_ids.md).

**Independent check.** Both spellings of the wrong order now gave DuckDB's. 3,984 random statements with subqueries in their values, groups and sort keys had DuckDB's rows and order, and none had others. Some had their `ORDER BY` after brackets. Defaults of `lag` were tried [only on integers and decimals](lag_rounds_unsigned_ids.md).
