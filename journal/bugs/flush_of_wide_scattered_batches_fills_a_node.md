# Flush of wide scattered batches fills a node

**Found by** an independent tester.

**How it showed.** The flush of small batches from all over the sky can take a node past its 4 GiB, if their catalog has thousands of columns.

**Cause.** A flush is charged the overhead of its columns once for each log segment, and not for each cell that gets a new segment (`gateway/src/upkeep/districts.rs`). The node then builds all of those at once.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/flush_of_wide_scattered_batches_fills_a_node.py` is expected to fail.
