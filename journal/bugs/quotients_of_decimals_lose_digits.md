# A quotient, a mean or a median of decimals lost digits

**Found by** an independent check of another fix.

**How it showed.** `1 / mag` was 0.0576 for 17.35, and a `median` was cut to the places of its column. For decimals with
no places, the median of 3 and 4 was 3. It has no script.

**Cause.** DataFusion gives a quotient or a mean four more places than its operand, and a median none.

**Fix.** They are computed as doubles. A decimal with no places may be an id, so it stays a decimal, and its median is
given one place (`query/src/coercion.rs`).

**Test.** `test_quotients_means_and_constants_keep_their_digits`, `test_a_median_may_lie_between_two_decimals` and
`test_so_may_that_of_decimals_with_no_places` in `tests/test_decimals.py`.

**Cost.** Those results have other types than before. A quotient or a mean of decimals with no places still keeps only
four, as sql.md says.

**Independent check.** Grouped quotients, means and means of distinct values had DuckDB's digits. Grouped medians of decimals with no
places agreed with those of the same values as doubles, where DuckDB itself loses the half. Nothing was found.
