# A short table passed its own count of rows

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** CDS and IPAC tables that said 3 rows and had 2 were stored.

**The cause.** Neither count was read.

**The fix.** Fewer rows than `RowsRetrieved` or the ReadMe's `Records` are an error. More are not, because nothing is lost then.

**Its test** is `test_a_table_must_have_the_rows_that_it_counts` in [`test_fixed_widths.py`](../../tests/files/test_fixed_widths.py).

**The cost.** Whoever cuts such a table on purpose must correct its count.

**Independent check.** A table that astropy had filtered and written again was refused, for it keeps the old count. astropy writes no space after the keyword, so such a count is not heeded.
