# Merge of wide objects fills a gateway

**Found by** an independent tester.

**How it showed.** One call of `merge_objects` can take a gateway past its 4 GiB, if the objects were seeded with hundreds of columns.

**Cause.** The gateway fetches every column of both objects of each pair into one batch (`gateway/src/write/merging.rs`). Only the number of rows is limited.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/merge_of_wide_objects_fills_a_gateway.py` is expected to fail.
