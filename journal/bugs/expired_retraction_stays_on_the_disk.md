# The bytes of an expired retraction could stay in a pack

**Found by** an independent tester of the operator's tools.

**How it showed.** One row was merged with 40 batches, retracted and expired. No query or back-up had it, but its bytes were still in a file of `segments`.

**Cause.** Its segment was rewritten, but the old one shared a pack with other cells' segments. A sweep left a pack alone until an eighth of it was dead.

**Fix.** A [thorough sweep](../0630-thorough-sweeps.md) rewrites every pack that has any dead segment and is older than the last retraction or drop that has expired.

**Tests.** `test_no_byte_of_an_expired_retraction_outlasts_the_next_opening`, in `tests/embedded/test_freeing.py`, and `tests/cluster/test_purged_bytes.py`.

**Cost.** Those packs are copied, once for each `expire` in an embedded store and at most once a day on a node. A sweep's message has one more field.

**A gap.** A tester found that such a row stayed if it shared a log segment with other batches, for a short tail was not flushed. An opening now flushes any tail that has an expired retraction.
The test is `test_an_expired_retraction_leaves_the_log_segment_that_it_shared`.
