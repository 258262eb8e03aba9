# Two stars that were each seen twice passed for a small field

**Found by** an independent tester of the fixes to answers.

**How it showed.** In a sparse survey with 2 or 4 rows for each source and errors of 30", twice as many true pairs had a `p_any` under 0.5 as in 5727d02d: 101 and 125 of 3,000, against 44 and 63.

**Cause.** It was a regression from [measuring fields of a few rows](prior_misjudges_clusters_and_tiny_fields.md). Four rows that lie close together are rare by chance, but two stars that do are common.

**Fix.** Such a field needs four stars, and not just four rows (`count_stars` in `sky/src/crowding.rs`). The tester's counts are 44 and 63 again.

**Test.** `test_two_stars_that_were_each_seen_several_times_are_no_crowded_field`, in `tests/test_probabilities.py`. It fails without the fix.

**Cost.** A true field of four stars, two of which are very close, is no longer measured by its spread.
