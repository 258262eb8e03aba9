# A RANGE frame that ends in n PRECEDING gave equal keys different frames

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `range_frame_splits_null_keys.py` showed it. Rows with a null key saw only those of their peers that
came in the same or an earlier batch. So did NaNs and infinities.

**Cause.** DataFusion's streaming operator takes such a frame to be complete as soon as it has the row.

**Fix.** Such windows are computed over whole partitions (`sql/src/exact/peers.rs`).

**Test.** `test_peers_share_a_frame_though_they_come_in_several_batches` in `tests/test_range_frames.py`.

**Cost.** Such a window holds all of its rows, and gives the first only at the end.

**Independent check.** Its script passes. Twelve frames of `RANGE` and `GROUPS`, in both directions, over 30,000 rows of
which half were null or NaN, had DuckDB's answers.
