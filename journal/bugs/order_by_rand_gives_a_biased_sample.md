# `ORDER BY RAND()` gave a sample of the empty parts of the sky

**Found by** an independent tester of SQL.

**How it showed.** Up to 93% of a sample came from the 5% of a catalog that was outside the bulge.

**Cause.** A sort with a limit runs on each piece, and again on the gateway, which drew new numbers. So every piece had the same chance, however many rows it had.

**Fix.** A random sort key becomes a column before any sort (`with_keys_drawn_once` in `sql/src/exact/keys.rs`). Sorting only on the gateway would also have been fair, but sends it every row.

**Test.** `test_a_sample_takes_no_more_from_empty_cells_than_their_share`, in `tests/web/test_rand.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
