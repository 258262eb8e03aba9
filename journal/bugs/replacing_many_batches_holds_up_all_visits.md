# Replacing many batches at once holds up all visits

**This is open.** **Found by** an independent tester of the core. It is a cost of [packing retractions](../0641-what-the-ledger-keeps-of-what-has-gone.md).

**How it shows.** Four batches that each replaced 10,000 others held up every visit twice, for 0.65 s. With the release it was 0.15 s.

**Cause.** `Catalog::retract` makes about five changes to packed maps for each batch, and each change writes a block of 128 items again. Every gateway does that while it applies the entry.

**What a fix needs.** A packed map would have to take many changes at once, and write each block only once.

**Test.** [`replacing_many_batches_holds_up_all_visits.py`](../../tests/known_issues/replacing_many_batches_holds_up_all_visits.py), which is expected to fail.
