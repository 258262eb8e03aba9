# A condition that every row passed lowered the probabilities

**Found by** an independent tester.

**How it showed.** The mean `p_match` with a catalog of 300 sources was 0.98, and 0.74 with `right.flux > 0`.

**Cause.** With a condition, no pixel larger than order 5 was counted, to spare a dense catalog from having millions of rows tested.

**Fix.** The limit is now on the rows, and not on the order. A larger pixel is counted for as long as the last had under 16,384 rows before the condition. The node counts those exactly, so the answer does not depend on the cells, and the planner sends at least the segments that it can need.

**What is left.** If a catalog is dense and its condition passes under one row in some thousands, the density is still taken from a pixel that has too few.

**Test.** `test_a_condition_weighs_a_sparse_catalog_as_if_it_had_only_those_rows`, in `tests/test_probabilities.py`.

**Cost.** A unit with a condition and a prior may be sent the segments of some 65,000 more rows.
