# min and max of structs were wrong if a field was null

**Found by** a developer or a checker (the record does not say which).

**How it showed.** For a column `fit` in which one row had a null `mag`, `min(fit)` and `max(fit)` both gave that row. `first_value(id ORDER BY fit)` was wrong too if the rows came in several batches. `<`, `least` and `greatest` put a null
inside a struct or a list first, while `ORDER BY` puts it last, as DuckDB does in all of them. It has no script.

**Cause.** DataFusion has three ways to compare nested values. The one behind `min` and `max` passes over a field that is null.

**Fix.** All of these, and every other order, now compare Arrow's row format of the values, with nulls last, and the winner is turned back afterwards (`query/src/sort_keys.rs`).

**Test.** `test_the_least_and_the_greatest_struct_or_list_are_those_of_order_by` in `tests/test_nested_columns.py`, and the test of a window after it. Both were seen to fail first.

**Cost.** Each struct or list that is compared so is copied once. That was not timed.

**Independent check.** Over 200 statements on structs, lists, maps and lists of structs, with nulls and NaNs inside, were compared with DuckDB, in an embedded store and in a cluster.
They used `min`, `max`, sorts with limits, comparisons, `BETWEEN`, `ANY`, `ALL`, joins and windows. None had a wrong answer. A window that is ordered by a struct
[was refused unless it was given a frame](three_sql_forms_refused.md), as in 5aa71dc, which is now mended. Both tests failed on a build from before the fix.
