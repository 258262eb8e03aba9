# Replacing many batches at once holds up all visits

**Found by** an independent tester of the core. It is a cost of [packing retractions](../0641-what-the-ledger-keeps-of-what-has-gone.md).

**How it showed.** Four batches that each replaced 10,000 others held up every visit twice, for 0.65 s. With the release it was 0.15 s.

**Cause.** `Catalog::retract` made about five changes to packed maps for each batch, and each change wrote a block of 128 items again. Every gateway did that while it applied the entry.

**The fix.** `Catalog::retract` takes all the batches at once, and `PackedMap::insert_all` writes each block only once.

**The test** is `batches_that_are_replaced_together_give_the_stretches_that_a_checkpoint_does`, in `crates/ledger/tests/state.rs`. It pins the result, and times nothing.
