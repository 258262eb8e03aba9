# One float in an IN or a BETWEEN rounded long ids for all of its comparisons

**How it showed.** `id IN (4611686018427387905, 2.5)` also found that id's neighbours. It has no script.

**Cause.** DataFusion gives the column and all the items one type, which is then a double.

**Fix.** For a column of 64-bit integers or decimals, the test is divided into one of the exact items and one of the
floats (`query/src/coercion.rs`).

**Test.** `test_a_float_beside_long_ids_in_a_list_or_a_range_does_not_round_them` in `tests/test_decimals.py`.

**Cost.** None. A computed value, as in `id + 0 IN (...)`, is still made a double for the whole list.
