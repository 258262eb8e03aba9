# Associating in a crowd never ended

**Found by** an independent tester of sharing.

**How it showed.** A million rows at one place were sent twice with `associate=300`. The second call timed out, and three nodes then worked on for over ten minutes, with gigabytes each.

**Cause.** There were two. The search for objects did not notice that its senders had gone. And it gave no pairs, so the limit on pairs never stopped it.
We first suspected the join, but a profile of a node showed `margin_copies`. To find the rows of a log segment near one cell, it listed and sorted every cell near every row, and did so again for each cell.

**Fix.** A search that has run for a second begins again without any batch whose sender has gone. A long one is listed, and can be cancelled. `rows_near` in `sky/src/margin.rs` tests each position against the one cell, and chooses just the same rows.
Its first form also gave the cell's own rows, which an old test of `Area` caught.

**Test.** `test_the_search_for_objects_ends_with_its_call` in `tests/sharing/test_stopping_batches.py` failed before the fix. A law in `sky/tests/laws/margins.rs` holds `rows_near` to `margin_copies`.

**Cost.** None is known. Flushes and matches with log segments use the new function too.

**Independent check.** Pairs were exact at 2 to 25 arcseconds, at the poles, the seam and the corners of cells. No sender of a stored batch was told `Cancelled`.
