# Batches in a crowd each scan all radii

**Found by** an independent tester.

**How it showed.** With a column as the radius, batches that are sent at once and matched with their own catalog each read that whole column. A second script showed the same with four threads that each wait for their receipts.

**Cause.** A gateway keeps the largest radii of only the newest version that it was asked for, and scouts any earlier one from nothing (`gateway/src/receipt/radii.rs`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/batches_in_a_crowd_each_scan_all_radii.py` is expected to fail.
