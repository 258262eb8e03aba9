# Inside a list or a struct, -0.0 and 0.0 made two groups, and so did two NaNs

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `GROUP BY` of such a column gave five groups for three. It has no script.

**Cause.** Only plain floats were given one zero and one NaN before they were compared.

**Fix.** So are those at any depth (`query/src/numbers.rs`).

**Test.** `test_zeros_and_nans_are_equal_inside_a_list_or_a_structure_too` in `tests/test_nested_columns.py`.

**Cost.** One more pass over such keys.

**Independent check.** Lists of lists, large lists and fixed lists of 32-bit floats each had one zero and one NaN in a `DISTINCT`, a
`UNION`, a `count(DISTINCT ...)` and a join.
