# A large withdrawal was kept out by small upserts

**Found by** an independent tester.

**How it showed.** A withdrawal of a million ids of text, with three rows each, ended in `OutcomeUnknown` while four senders corrected other rows twice a second.

**Cause.** It is [that of the large upsert](large_upsert_never_commits_beside_small_ones.md).

**Fix.** The same. Where the small upserts change the withdrawal's own rows, it keeps the tombstones that it has staged, and adds those of the new rows.

**Test.** `a_slow_withdrawal_keeps_its_turn_while_others_upsert_its_own_rows`.

**Cost.** A few tombstones may hide nothing. They go when their cell is next rewritten, as all tombstones do.
