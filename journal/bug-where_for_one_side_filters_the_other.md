# A condition on one side's column also filtered the other side

**Found by** an independent tester of the clients. Commit 5aa71dc has it too.

**How it showed.** The script was `where_for_one_side_filters_the_other`. The answer of an earlier match, which has a column `right_mag`, was matched with a third catalog and `where="right_mag < 20"`.
That filtered the catalog's `mag`, and also the left table's own `right_mag`. So pairs were missing, without a word.

**Cause.** Each term of a condition filters every side that has its columns. The name fitted one side as it stood, and the other with its prefix.

**Fix.** Such a name is ambiguous, and is refused (`query/src/filter.rs`). The message gives the two spellings that are not: `right.mag` and `left.right_mag`.

**Test.** `test_a_name_that_means_another_column_on_each_side_is_refused`, in `tests/test_conditions.py`, which was seen to fail first.

**Cost.** None but that refusal.
