# A sum of decimals wrapped round silently

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `sum_of_decimals_wraps_round.py` showed it. The sum of the squares of twelve ids was negative.

**Cause.** DataFusion adds decimals without a check, and only integers were widened first.

**Fix.** A decimal of over 28 digits is added up in 256 bits, for `sum`, `avg` and `median`. It is an error if the
result does not fit its type (`sql/src/exact/keys.rs`).

**Test.** `test_a_sum_of_decimals_that_does_not_fit_is_an_error` in `tests/test_decimals.py`.

**Cost.** Such sums are slower. Adding up a value of over 66 digits is an error, since no wider type exists.

**Independent check.** Its script passes. The fix made a `median` of a decimal of over 66 digits fail, since its result
was not given its type back. That is mended, and `test_so_may_that_of_decimals_with_no_places` was seen to fail on it. A
product of 39 digits that still fits 128 bits is given with its right value.
