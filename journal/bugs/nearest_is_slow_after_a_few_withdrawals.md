# A match for the nearest with no radius was slow after a few withdrawals

**Found by** an independent tester.

**How it showed.** Once 0.5% of a million rows had been withdrawn, it took 53 s of processor time in place of 1.4.

**Cause.** Each cell searches as far as the ledger shows enough rows. A segment with any tombstone counted as empty, so every cell searched the whole sky.

**Fix.** Such a segment counts for its rows, less the tombstones over it. Each hidden row has a tombstone of its own, so that is a lower bound. The same match now takes 3.7 s, on a less optimised build that takes 1.7 s before the withdrawal.

**Test.** `test_a_few_withdrawals_do_not_make_the_nearest_with_no_radius_read_every_cell` allows six times the values that were read before. Release 0.6 read 16 times as many, and this reads 2.6 times. Another test checks the answer where whole cells have lost their rows.

**Cost.** None.
