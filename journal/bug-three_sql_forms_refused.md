# Three rare kinds of statement are refused

**This is open.** No answer is wrong. An independent check found them, and no fix has been tried yet. 5aa71dc answered the first two.

**How it shows.** `three_sql_forms_refused` has one statement of each kind.

- A `GROUP BY ALL` whose only key is a subquery that uses the row. [The check for constant keys](bug-group_by_all_takes_a_constant_for_a_key.md) does not look into subqueries, and so takes it for a constant.
  For an `EXISTS`, `GROUP BY 1` works. For a subquery that gives a value, that is refused too, so select the value in an inner query.
- Arithmetic on the days of a `UNION` whose other side is a quoted date in a `VALUES`, under a `LIMIT` or after `BY NAME`. There the constant is taken for
  [a column of text](bug-date_and_text_in_one_column.md), so the column becomes a timestamp. Write `DATE '2021-01-01'`.
- A window that is ordered by a struct and has the default frame, for which DataFusion gives an internal error. Give it a frame of `ROWS`, or order by the fields.

**What could fix it.** `has_keys_but_no_column`, in `guard/allowed/queries.rs`, could count a subquery's use of the outer row as a column, and `selected`, in `exact/types.rs`, could look through more steps.
A window's struct could be given its sort key before DataFusion checks the frame.

**Its test** is [`three_sql_forms_refused.py`](../tests/known_issues/three_sql_forms_refused.py), which is expected to fail.
