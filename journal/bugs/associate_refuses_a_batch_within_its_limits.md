# `associate` refuses a batch that is within its limits

**Found by** an independent tester of a night's work.

**How it showed.** A batch of a million rows and 45 MiB is refused, with a message that gives the limits as a million rows and 64 MiB.

**Cause.** `cluster/src/gateway/write/association.rs` takes the size after 24 bytes have been added to each row, for its key, its place and its object.

**Fix.** The check allows for those 24 bytes, and for 16 more by which a narrow id and position may have been widened.
We did not measure the batch as it arrives, because texts in Polars' form are larger then than when they are stored, and batches that pass today would have been refused.

**Test.** `test_the_limit_on_a_batchs_size_counts_only_what_was_sent` in `tests/test_objects.py` stores 63 MiB in a million rows, and is refused without the fix.

**Cost.** Such a log segment may have 102 MiB. A batch that is a little over the limit may be accepted.

**Independent check.** An independent tester sent three batches of 63.9 MiB to an embedded store: a million rows with 32-bit ids and positions, a million with 64-bit ones, and a thousand wide rows. All were stored. A batch of 103 MiB and one of 1,000,001 rows were refused.
