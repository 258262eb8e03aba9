# A match with a served HATS catalog gave two stars one id

**Found by** an independent tester.

**How it showed.** A column `objid` repeated its values in distant partitions. On a disk the rows were numbered instead, but on a server two matches named two stars by one id.

**Cause.** The guessed column was checked only in the partitions that the match read.

**Fix.** It is checked whole, as on a disk. If the catalog has over ten million rows, and the match would not read them all anyway, the call is refused and names the argument that settles it.

**What we did not choose.** The least and greatest ids in `_metadata` could vouch for a column whose ranges never overlap. That file is optional and large, and most surveys' ids do not follow their partitions.

**Test.** `test_a_guessed_id_that_repeats_far_away_is_passed_over_as_on_a_disk` and `test_a_few_targets_fetch_only_their_own_partitions_of_a_large_survey`, in `tests/files/test_web_addresses.py`. The second replaces a test which demanded that a guess be checked only near the targets. It asks for the same partitions, with the id named.

**Cost.** A match with a large survey needs `right_id`. A smaller one has one column of every partition fetched.
