# A line of totals was read as a row

**Found by** a developer, who [saved one table in many ways](../0095-lines-that-are-not-rows.md).

**How it showed.** A spreadsheet's last line, `Total,30.5,3`, doubled every sum, and was stored as a star if its sums made a valid position. A line of means always makes one.

**Cause.** Nothing looked for it.

**Fix.** A file is refused if its last row starts with a label such as `Total` or `Mean`, and one of its numbers is the sum or the mean of its column (`formats/src/csv/totals.rs`).
The label alone would refuse a list of eclipses, and the sum alone would refuse 1, 2, 3. So a line with no label is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).
A row of empty fields stays a row of nulls, because that is just how pandas writes one.

**Test.** `test_a_line_of_totals_is_not_read_as_a_row`, in [`test_text_lines.py`](../../tests/files/test_text_lines.py).

**Cost.** A file whose last row has such a label is read once more.

**Independent check.** A table whose first column was `good`, `poor` or `average` was refused, because one column was near its mean by chance, and the slack for a mean grew with the rows.
No other row may now have the label, and half of the numbers must agree. `test_a_last_row_may_be_of_the_class_average` shows it.
