# One float in an IN or a BETWEEN rounded long ids for all of its comparisons

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `id IN (4611686018427387905, 2.5)` also found that id's neighbours. It has no script.

**Cause.** DataFusion gives the column and all the items one type, which is then a double.

**Fix.** For a column of 64-bit integers or decimals, the test is divided into one of the exact items and one of the
floats (`query/src/coercion.rs`).

**Test.** `test_a_float_beside_long_ids_in_a_list_or_a_range_does_not_round_them` in `tests/test_decimals.py`.

**Cost.** A computed value is worked out twice, or once for each `WHEN`. If it is random, or its copies would have over 300 terms, the
statement is refused with a remedy. An integer that is compared only with floats and short integers is left as it was.

**Independent check.** The first fix held only for a plain column. `id + 0 IN (...)`, a long constant on the left, and
`CASE id WHEN ... WHEN 2.5` still found the neighbours. They are mended in the same way.
`test_nor_does_a_float_round_a_long_id_that_is_computed_or_in_a_case` and the test after it were seen to fail first.
