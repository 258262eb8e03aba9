# A withdrawal of a million ids starved, and held small upserts up

**Found by** an independent tester.

**How it showed.** It never committed while a few other rows were corrected each second. For all that time, each correction waited two seconds for it.

**Cause.** It is [that of the large upsert](large_upsert_never_commits_beside_small_ones.md). Every attempt took longer than a reservation could last, and so was like the first.

**Fix.** The first look-up holds nobody up, and only its mending takes a turn. The withdrawal now commits, and none of 77 small upserts waited over 1.5 s.

**Test.** `a_withdrawal_stages_nothing_again_for_upserts_of_other_rows`.

**Cost.** None was seen.
