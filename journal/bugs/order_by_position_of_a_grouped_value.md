# An ORDER BY of a place was refused for a value computed from groups

**Found by** an independent tester of SQL, who tried to break [an earlier fix](rare_sql_forms_answered_wrongly.md).

**How it showed.** The script was `order_by_position_of_a_grouped_value`. It had three kinds of statement. The earlier fix had spread each to more forms, but caused none.

- `SELECT band, max(n) - min(n) FROM a GROUP BY band ORDER BY 2` was refused, with the false reason that the column must be in the `GROUP BY`. Commit 5aa71dc does that too.
- `SELECT a.n FROM a JOIN b ON ... ORDER BY -n` was called ambiguous, and so was `ORDER BY -id` after `USING (id)`.
- `SELECT id FROM a UNION ALL SELECT 1 ORDER BY n` made DataFusion panic. That was caught, and the caller was told that the statement had broken the engine.

**Cause.** DataFusion lets a grouped query be sorted only by its keys, its aggregates and names given by `AS`, and a place becomes none of those.
For `-n` it looks among the tables' columns as well as the selected ones. And it adds a key that a `UNION` does not select to only those sides that have it.

**Fix.** In the same order:

- The value was selected once more, under a hidden name by which the rows were sorted. [A later fix](rare_sort_keys_beside_groups.md) gives it an `AS` instead. Writing the value in the key's place would not do, for there an `AS` can hide a column.
- If just one of the columns of that name is selected, its table's name is put in front (`qualify_selected_columns`, in `exact/spelling.rs`).
- The statement is refused with a remedy, as PostgreSQL refuses it too (`check_unions_line_up`, in `exact/sorts.rs`).

**Test.** The statements under "The place of a value" and "A name that two tables have" in `tests/test_forms.sql`, and the two refusals of a `UNION ALL` with `ORDER BY n` in `tests/test_forms.py`. Sixteen of these were seen to fail first.

**Cost.** Until the later fix, such a value could be computed twice for each group, and still needed an `AS` if it followed a `*`.

**Independent check.** 3,984 random statements with subqueries in their values, groups and sort keys had DuckDB's rows and order, and none had others. They sorted by places, names and expressions, also in brackets, subqueries and unions. None was refused for a place. `ORDER BY -n` after a join was answered rightly, and the `UNION` was refused with its remedy.
