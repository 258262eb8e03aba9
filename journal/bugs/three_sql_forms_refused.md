# Three rare kinds of statement were refused

**Found by** an independent check of another fix.

**How it showed.** No answer was wrong. An independent check found them, and `three_sql_forms_refused.py` had one statement of each kind. 5aa71dc answered the first two.

- A `GROUP BY ALL` whose only key is a subquery that uses the row.
- Arithmetic on the days of a `UNION` whose other side is a quoted date in a `VALUES`, under a `LIMIT` or after `BY NAME`.
- A window that is ordered by a struct and has the default frame.

**Cause.** [The check for constant keys](group_by_all_takes_a_constant_for_a_key.md) read only the syntax, which does not show whose column a name in a subquery is.
The quoted date was taken for [a column of text](date_and_text_in_one_column.md), so the column became a timestamp. And DataFusion has no `RANGE` of structs.

**Fix.** If the syntax shows no column among the keys, the plan decides (`guard/groups.rs`). A subquery that does not use the row is still refused as the only key, so that a count of no rows cannot lose its row.
A side of a `UNION` is followed down to its constants, which are dates if none is long enough to have a time of day (`quoted` in `exact/types.rs`).
A `RANGE` of structs becomes a frame of `GROUPS`, which has the same rows, since it has no offsets.

**Test.** The statements under "A subquery that uses the row is a key" and "A quoted day stays a date" in `tests/test_forms.sql`, and `test_a_window_in_the_order_of_structs_has_equal_ones_for_peers` in `tests/test_nested_columns.py`.
All were seen to fail first, but for the one that shows that a time of day is still kept. By hand, 18 windows over 40,000 structs with nulls and NaNs had DuckDB's answers.

**Cost.** A statement that has such a `GROUP BY ALL`, and elsewhere lists only constants as the keys of another `GROUP BY`, was still refused, until [a later fix](group_by_all_beside_constant_keys_is_refused.md).

**Independent check.** Twelve subqueries as keys of a `GROUP BY ALL`, also over no rows, 20 unions of dates with texts, and 36 windows in the order of structs with nulls were compared with DuckDB.
Each had DuckDB's answer or was refused. The refusals were not looked into.
