# A restored cluster kept the space of aged rows

**Found by** an independent tester.

**How it showed.** Half the batches of a segment had been retracted and had expired, but it was not rewritten.

**Cause.** A segment is rewritten once a quarter of its versions have gone. That was measured in numbers, and a segment that spans a restore's leap has 10^14 of those.

**Fix.** It is measured without the numbers that were leapt over.

**Test.** `a_segment_that_spans_a_restore_is_due_once_a_quarter_of_its_batches_have_gone` in `crates/gateway/src/upkeep/steward/purging.rs`.

**Cost.** None.
