# A rare sort key beside a GROUP BY was refused, and another disagreed with the reference

**Found by** a developer, while mending [the places of grouped values](order_by_position_of_a_grouped_value.md).

**How it showed.** The script was `rare_sort_keys_beside_groups`.

- `SELECT *, count(*) + 1 FROM t GROUP BY n ORDER BY 2` was refused, with the false reason that the column must be in the `GROUP BY`.
- `SELECT -n AS n, n + 1 FROM t GROUP BY ALL ORDER BY n + 1` was sorted by the selected `n + 1`, which uses the table's `n`. DuckDB does the same, but [the reference](../../docs/reference/sql.md) said that the name given by `AS` hides the column.

**Cause.** In the first, the earlier fix copied the value from the statement's text, where the places after a `*` are not known. In the second, DataFusion takes a part of a key that is written like a group for that group.

**Fix.** A value that a place may stand for is given its own name as an `AS` while DataFusion plans the query (`sql/src/exact/grouped.rs`). This replaces the copies of the earlier fix.

The second was first made to do what the reference said, and **that fix was undone**, because it made a worse bug. A tester found that `SELECT n / 2 AS bin, count(*) AS n FROM t GROUP BY n / 2 ORDER BY n / 2` was then sorted by the count, without a word.
To refuse such keys would refuse the common `SELECT round(mag) AS mag ... GROUP BY round(mag) ORDER BY round(mag)`. So the order stays as it was, and as DuckDB has it, and the reference now gives that exception. The second half of the script, which asked for the other order, would still fail.

**Test.** The last five statements under "The place of a value" and those under "What is written just as a key of the groups" in `tests/test_forms.sql`, and `test_groups_are_sorted_by_the_field_that_is_meant` in `tests/test_nested_columns.py`.

**Cost.** None.

**Independent check.** 4,000 random grouped statements were run on this build, on the one before and on DuckDB. Of the 3,476 that this build and DuckDB both answered, 3,456 had the same rows and order, and 163 of those had been refused before. None that had been answered was now refused. The other 20 all had an `AS` with a column's name, and five of them had had DuckDB's order before the fix. That reaches plain use: `SELECT n / 2 AS bin, count(*) AS n FROM t GROUP BY n / 2 ORDER BY n / 2` was now sorted by the count, without a word. That was before the fix was undone.
