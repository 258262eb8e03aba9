# Two rare sort keys beside a GROUP BY are refused or misread

**This is open.**

**Found by** a developer, while mending [the places of grouped values](bug-order_by_position_of_a_grouped_value.md).

**How it shows.**

- `SELECT *, count(*) + 1 FROM t GROUP BY n ORDER BY 2` is refused, with the false reason that the column must be in the `GROUP BY`.
- `SELECT -n AS n, n + 1 FROM t GROUP BY ALL ORDER BY n + 1` is sorted by the selected `n + 1`, which uses the table's `n`. DuckDB does the same, but [the reference](../docs/sql.md) says that the name given by `AS` hides the column.

**Cause.** The fix for places works on the statement's text, where the places after a `*` are not known. In the second, DataFusion seems to find the key among the groups by its name. That was read, and not traced.

**What was tried.** The first is what the fix for places leaves. There was no time to try a fix for the second.

**What to do meanwhile.** Give the value an `AS` that no column has, and sort by that.

**Its test** is [`rare_sort_keys_beside_groups.py`](../tests/known_issues/rare_sort_keys_beside_groups.py), which is expected to fail.
