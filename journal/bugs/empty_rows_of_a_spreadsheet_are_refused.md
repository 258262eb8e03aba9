# The empty rows of a spreadsheet were refused

**This is fixed.**

**Found by** a review of what the journal had left open.

**How it showed.** A CSV that ends in `,,,` was told to give every row an id.

**The cause.** Such a line was a row of nulls.

**The fix.** At the end of a table whose names show a position, it is no row. Elsewhere it still is one, because leaving it out would change the numbers of later rows, or the count of a table that may really have a row of nulls.

**Its test** is `test_the_empty_rows_at_the_end_of_a_spreadsheet_are_no_rows` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** None is known.

**Independent check.** An independent tester tried semicolons, tabs, CRLF, gzip, a missing last newline and five million empty rows. All were read rightly, and a last row with one value was still refused. **One small hole was found.** Empty rows whose cells are quoted, as in `"","",""`, were still refused. That has [its own entry](quoted_empty_rows_are_refused.md).
