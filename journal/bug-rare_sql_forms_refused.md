# A few honest statements in which two things have one name are refused

**This is open.** These are refusals, and no answer is wrong.

**How it shows.** `rare_sql_forms_refused` lists them. They select a column twice, as `SELECT ra, *` does, or give an alias the name of a table or of a column that is
also selected or sorted by. One has a `WITH` table inside another of the same name, and one has named windows that differ only in their subqueries.

**Cause.** DataFusion finds columns by name, and wants every name in a step to be unique. The commoner forms are mended, for
[sorts](bug-order_by_a_hidden_column_refused.md), [subqueries with no name](bug-unnamed_subquery_hides_outer_table.md) and [aggregates](bug-aggregates_with_different_subqueries_refused.md).

**What is left to try.** Give each of these a name of its own while it is planned, as those fixes do. That was not tried, for lack of time.

**Until then.** Rename one of the two with `AS`, or write the window out.

**Its test** is [`rare_sql_forms_refused.py`](../tests/known_issues/rare_sql_forms_refused.py), which is expected to fail.
