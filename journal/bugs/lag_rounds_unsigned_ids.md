# A default of -1.0 made lag round unsigned ids

**Found by** an independent tester of SQL, who tried to break [an earlier fix](rare_sql_forms_answered_wrongly.md).

**How it showed.** For a column of unsigned 64-bit ids, `lag(id, 1, -1.0)` gave doubles, and so rounded the ids. So did `1e19` for signed ones. There was no script.

**Cause.** The column's type cannot hold such a default, and beside a float the only wider type that was tried was a double.

**Fix.** For a column of 64-bit integers, decimals of 20 and 38 digits are tried first (`wider_types`, in `sql/src/exact/defaults.rs`).

**Test.** Two cases of `test_a_column_is_widened_for_a_default_that_it_would_change`, in `tests/test_defaults.py`. Both were seen to fail first.

**Cost.** None. A default with a fraction, such as `1.5`, still gives doubles, as [the reference](../../docs/reference/sql.md) says.

**Independent check.** Fifteen defaults were tried on five types of column. No whole default, up to `1e38`, rounded a 64-bit integer. A default of NaN still gives doubles, and so does `1e20` for ids of the type `DECIMAL(20, 0)`.

**Afterwards.** The decimal of 38 digits [cut quotients short](lag_default_makes_four_places.md), and is no longer tried.
