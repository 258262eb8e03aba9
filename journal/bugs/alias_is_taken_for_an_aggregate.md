# An ORDER BY took an alias for the aggregate that it was spelled like

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `SELECT -max(id) AS "max(t.id)" FROM t GROUP BY g ORDER BY max(id)` sorted the wrong way round. The same happened with a
window, and with a computed key of a `GROUP BY`. It has no script.

**Cause.** DataFusion finds such a value by the name that it has made up for it, and looks among the selected columns first.

**Fix.** If an alias could be that name, the aggregate's argument is put in more brackets than the alias has, which gives it another name
(`sql/src/exact/sorts.rs`). A key of a `GROUP BY`, or a window without arguments, cannot be renamed so. There the alias is refused.

**Test.** The statements under "An alias that is spelled as DataFusion names an aggregate" in `tests/test_forms.sql`, of which two were seen to
fail first, and the refusals "could be taken for" in `tests/test_forms.py`, whose like were seen to sort wrongly.

**Cost.** An alias like `"mean t.mag"` is refused if the query groups by something computed from `mag` that it does not select, and sorts by
something computed. The message asks for a name without a dot.

**Independent check.** About 25 such aliases were tried against DuckDB: in `HAVING`, `QUALIFY` and windows, beside the same aggregate under another alias, and for plain
columns. The order was still wrong if the function was called by another of its names, as in `AS "avg(a.id)" ... ORDER BY mean(id)`. The fix now goes by the function's
own name, and two more statements in `tests/test_forms.sql`, which were seen to fail first, test that. An alias such as `"a.id"` is refused if the query also sorts by that column.
