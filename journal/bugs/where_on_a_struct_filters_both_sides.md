# A condition on a struct's field also filtered the other side

**Found by** an independent tester of the Python module, who tried to break [an earlier fix](where_for_one_side_filters_the_other.md).

**How it showed.** The script was `where_on_a_struct_filters_both_sides`. With an earlier match's answer on the left, `where="right_phot.g < 20"` filtered the right side's `phot` and also the left table's own `right_phot`. One pair of two was missing, without a word.

**Cause.** The check for a name with two meanings looked only at bare names, and not at the first part of a path.

**Fix.** It now looks at both (`Filter::compile`, in `query/src/filter.rs`).

**Test.** `test_a_struct_that_means_another_column_on_each_side_is_refused`, in `tests/test_conditions.py`. It was seen to fail first.

**Cost.** None but that refusal, which gives two spellings that leave no doubt.

**Independent check.** The path was refused, also with its struct in brackets. But if the left table has a struct that is itself called `right`, with a field `mag`, then `right.mag < 20` still filters both sides, and a pair is missing without a word.
