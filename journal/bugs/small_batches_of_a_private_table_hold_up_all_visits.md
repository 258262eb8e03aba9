# Small batches to a large private table held up everybody's visits

**Found by** an independent tester of the core. It was a regression of [charging grouped batches](../0642-one-charge-for-a-batch.md).

**How it showed.** One user sent one-row batches to a private table of 49,000 segments, which had had 120 retractions. The median of everyone's visits went from 12 ms to a second.

**Cause.** Every gateway weighs her space as it applies each group. It went through her segments four times, and twice it unpacked a block of retractions for each segment.

**Fix.** It goes through them once, and unpacks the retractions once, unless the segments are so few that looking up each is quicker. It also finds the oldest unfinished load of each catalog once, and not once for each load. No verdict changes.
With the tester's script, in a barely optimised build, the median is now 15 ms beside her batches and 9 ms alone. She stores about 95 batches a second, where the tester saw 4.

**What is left.** The one pass still grows with the segments of her space. Running totals would end that, but flushes, merges and retractions would each have to keep them right.

**Test.** No test is timed. The test in `crates/ledger/src/stretches.rs` shows that both ways of looking agree.

**Cost.** None.
