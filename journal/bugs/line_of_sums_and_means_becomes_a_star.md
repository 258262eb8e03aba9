# A line of both sums and means was read as a row

**Found by** an independent tester of the fixes to files.

**How it showed.** A last line `Total,1.5,1.5,5`, with the mean position and the sum of a count, was stored as a star.

**Cause.** Under that label, `formats/src/csv/totals.rs` looked only for sums.

**Fix.** In a table of positions the arithmetic is no longer asked. A line of medians or of counts would pass any such test, so a last row that alone has such a label has two readings, and is refused.
Other tables keep the test, because `total` is a usual last row of eclipses or of a galaxy's components. There a line is also refused if each of its numbers is a sum or a mean.
Counting means towards half of the numbers was tried earlier, and refused a small sound table.

**Test.** `test_a_line_of_totals_that_has_more_than_sums_is_refused`, in [`test_remarks.py`](../../tests/files/test_remarks.py), fails without the fix.

**Cost.** A list of stars whose first column says `average` in its last row alone is refused until that row is moved. None of 2,548 real files is such.
