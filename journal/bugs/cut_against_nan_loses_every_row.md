# A cut against a constant NaN lost every row

**Found by** an independent tester.

**How it showed.** `WHERE radial_velocity != 'NaN'`, from a published query, gave no rows.

**Cause.** A constant NaN became a null like any other NaN, and a comparison with a null holds for no row.

**Fix.** `!=`, `<` and `NOT IN` now ask whether there is a value (`query/src/nans.rs`). The other comparisons are refused, because PostgreSQL would give the NaNs but not the nulls, and here those are the same.

**Test.** The conditions with `'NaN'`, and `test_a_comparison_that_no_row_can_pass_for_its_nan_is_refused`, in `tests/test_same_numbers.py`.

**Cost.** None.
