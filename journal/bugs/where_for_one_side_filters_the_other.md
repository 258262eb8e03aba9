# A condition on one side's column also filtered the other side

**Found by** an independent tester of the clients. Commit 5aa71dc has it too.

**How it showed.** The script was `where_for_one_side_filters_the_other`. The answer of an earlier match, which has a column `right_mag`, was matched with a third catalog and `where="right_mag < 20"`.
That filtered the catalog's `mag`, and also the left table's own `right_mag`. So pairs were missing, without a word.

The same tester then found two more such names. With both `mag` and `left_mag` on the left, `left_mag` tested another column than the answer's `left_mag`.
So did `left_id`, for a table that had a column `id` which was not its id.

**Cause.** Each term of a condition filters every side that has its columns. The name fitted one side as it stood, and the other with its prefix.

**Fix.** A name that means one column in the answer, and could mean another, is refused (`check_has_one_meaning`, in `query/src/filter.rs`).
The message gives two spellings that leave no doubt, such as `right.mag` and `left.right_mag`.

**Test.** `test_a_name_that_means_another_column_on_each_side_is_refused` and the test after it, in `tests/test_conditions.py`. Both were seen to fail first.

**Cost.** None but that refusal.

**Afterwards.** An independent tester found that the check passed over a struct's field, as in `right_phot.g`. That is [mended](where_on_a_struct_filters_both_sides.md).

**Independent check.** Such a name was refused when it was bare, in either kind of quotes, in a function and before an `IN`. The two spellings that the message gives, and a condition for each side, filtered only the side that they named, except [beside a struct that is called `right`](where_on_a_struct_filters_both_sides.md).
