# Two rare sort keys beside a GROUP BY were refused or misread

**Found by** a developer, while mending [the places of grouped values](bug-order_by_position_of_a_grouped_value.md).

**How it showed.** The script was `rare_sort_keys_beside_groups`.

- `SELECT -n AS n, n + 1 FROM t GROUP BY ALL ORDER BY n + 1` was sorted by the selected `n + 1`, which uses the table's `n`. DuckDB does the same, but [the reference](../docs/sql.md) says that the name given by `AS` hides the column, as it did without a `GROUP BY`.
- `SELECT *, count(*) + 1 FROM t GROUP BY n ORDER BY 2` was refused, with the false reason that the column must be in the `GROUP BY`.

**Cause.** In the first, DataFusion rightly takes the key's `n` for the selected one. But it then works out what each part of the key would be called if its columns were the table's, here `t.n + 1`, and takes a group of that name in its place.
In the second, the earlier fix copied the value from the statement's text, where the places after a `*` are not known.

**Fix.** Both are now mended while DataFusion plans the query, when it is known what each name means and what each value is called (`sql/src/exact/grouped.rs`).

- Within a computed key, each selected column is given a name that no table's column has. So no part of the key can have the name of a group.
- A value that a place may stand for is given its own name as an `AS`, which is all that DataFusion needs. This replaces the copies of the earlier fix.

**Test.** The last five statements under "The place of a value" and those under "A name given by AS hides" in `tests/test_forms.sql`, and `test_groups_are_sorted_by_the_field_that_is_meant` in `tests/test_nested_columns.py`. Twelve of these fourteen statements were seen to fail first.
Of 3,000 random grouped statements with such keys, 48 had the wrong order before the fix and 494 were refused for the false reason. Afterwards 3,000 new ones all had the right rows and order.
Then 6,000 [random statements](richer-random-statements.md) were run in the new worlds 5301 to 5303. Of them, 5,939 had DuckDB's answer, and none had another.

**Cost.** A statement that relied on the mistake now does what the reference says. In `SELECT -n AS n, count(*) FROM t GROUP BY 1 ORDER BY -n`, the key is the negative of the selected `n`. Write `ORDER BY 1` or `ORDER BY -t.n` for the old order.
