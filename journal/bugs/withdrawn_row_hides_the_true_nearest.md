# A withdrawn row hid the true nearest neighbour

**Found by** an independent tester.

**How it showed.** On a cluster, `find="nearest"` at 30" gave some targets a farther galaxy, or none, once their nearest had been withdrawn. Receipts had the same fault.

**Cause.** A node that lacks a large segment asks its holder for only the rows that are nearest to each left row. It did so if the slice had no `shown`. The plan set that only for tombstones among the slice's own keys, but the holder chooses among all the segment's rows. So a withdrawn row in the margin, or in another part of a split cell, took the place of the one that was needed.

**Fix.** A slice now has no `shown` only if the version has every row of its segment (`query/src/plan.rs`). The gateway decides that, so it also holds with nodes of release 0.6. [Decision 1110](../1110-what-sees-a-hidden-row.md) lists every other place that chooses or counts rows.

**Test.** `tests/cluster/test_hidden_rows.py` compares matches and receipts with brute force after random changes. On release 0.6, with its match by a column of radii left out, it failed on this bug in six runs of six, with four seeds.

**Cost.** For a segment with a tombstone anywhere over it, all the rows within the radius are fetched, and not only the nearest. Catalogs with no tombstones pay nothing.

**What failed.** The first three forms of the test caught the bug in at most one seed of four. The holder sends somewhat more than it is asked for, so in a dense crowd the needed row came anyway. The test now gives each target one very close galaxy and a few far ones.
