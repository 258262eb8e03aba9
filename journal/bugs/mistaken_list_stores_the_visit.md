# A mistaken list in a filter stored the visit

**Found by** an independent tester of earlier fixes. It was a hole in [an earlier fix](mistaken_filter_stores_the_visit.md), and the release has it too.

**How it showed.** A `Match` whose filter fails on every row, such as `mjd in (60000, '2026-01-01')` or `n % 0 = 1`, was not refused. The visit was stored, and that table could not be read.

**Cause.** The condition was tried on no rows. Nothing is then divided, a list stops before its later constants are cast, and `pow(0, -1)` is not computed.

**Fix.** Each part that uses no column is now computed by itself, and so is the remainder of each constant divisor by itself (`crates/query/src/mistakes.rs`).
Trying the condition on a made-up row would have refused sound ones, such as `10 % (n - 1) = 0`. Terms that a constant spares are left alone, for a program may write `0 = 0 OR id % 0 = 1` to turn its sampling off.

**Test.** `test_a_visit_is_refused_for_a_condition_that_no_row_could_be_tested_by` in `tests/test_conditions.py`, whose new conditions failed first.

**Cost.** A little more work when a condition is compiled, which a night's batches share. `n > 5 AND n % 0 = 1` is refused even if no row has such an `n`.
A term that fails on all rows because of their values, as `n % (n - n)` does, is still found only when they are tested.

**Independent check.** Visits whose Match had `n % 0 = 1` or a mistaken list were refused and not stored, and no sound condition of a visit or a search was newly refused.
