# A condition on `right.mag` also filtered a left table with a struct called `right`

**Found by** an independent tester, who tried to break [an earlier fix](where_on_a_struct_filters_both_sides.md).

**How it showed.** If the left table had a struct `right` with a field `mag`, then `where="right.mag < 20"` tested that field as well as the right side's `mag`. So pairs were missing, without a word.

**Cause.** Each term of a condition filters every side that has its columns, and this name fitted both.

**Fix.** A term that names a side, and fits it, filters no other (`names_side`, in `query/src/filter.rs`). The struct's field is `left.right.mag`.

**Test.** `test_a_side_is_not_taken_for_a_struct_of_the_same_name`, in `tests/test_conditions.py`, was seen to fail first.

**Cost.** None.

**Independent check.** Fifteen conditions were tried on four pairs of tables, with a struct called `right`, `left` or `Right`, or none. A term that names one side filtered only that side, also in quotes, under `NOT` and beside an `AND`. But in `right.mag < left.mag`, which only the left fits, `right.mag` was silently the left's struct. A term that names both sides is now refused there too, and is in the test.
