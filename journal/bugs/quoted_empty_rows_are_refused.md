# A spreadsheet's empty rows were refused if their cells had quotes

**Found by** an independent tester of [an earlier fix](empty_rows_of_a_spreadsheet_are_refused.md).

**How it showed.** A CSV that ended in `"","",""` was told to give every row an id.

**Cause.** Only bare separators counted as an empty row.

**Fix.** An empty pair of quotes counts as an empty cell too.

**Test.** `test_the_empty_rows_at_the_end_of_a_spreadsheet_are_no_rows` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** None is known.

**Independent check.** A CSV that ends in `"","","",""` is now stored, and a last `""` in a table of one column is still a null.
