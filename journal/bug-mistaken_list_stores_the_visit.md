# A mistaken list in a filter stores the visit

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-mistaken_filter_stores_the_visit.md), and the release has it too.

**How it shows.** A `Match` whose filter fails on every row, such as `mjd in (60000, '2026-01-01')` or `n % 0 = 1`, is not refused. The visit is stored, and that table cannot be read.

**Cause.** `crates/query/src/filter.rs` tries the condition on no rows. Nothing is then divided, and we infer that such a list stops before its later constants are cast.

**Test.** [`mistaken_list_stores_the_visit.py`](../tests/known_issues/mistaken_list_stores_the_visit.py), which is expected to fail.
