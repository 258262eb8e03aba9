# A CASE or a coalesce in the list of an IN was taken for a constant

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `case_in_a_list_is_taken_for_a_constant.py` showed it. `id IN (coalesce(a, b, 3), 100)` was read as
`id IN (3, 100)`.

**Cause.** DataFusion computes each item for no rows, and takes it for a constant if it gives a single value. A `CASE`
then gives its `ELSE`.

**Fix.** Each item that uses a column is put inside a function that always gives an array (`query/src/numbers.rs`).

**Test.** The statements under "The items of a list are computed for each row" in `tests/test_forms.sql`.

**Cost.** None. Lists of constants are looked up as before.

**Independent check.** Its script passes. Lists with subqueries, aggregates, outer columns and texts in a `CASE` had
DuckDB's answers.
