# A stored code lost its zeros

**Found by** an independent tester.

**How it showed.** A CSV's `009` and `1200` were stored as numbers. A later file with `A12` made the column text, and `field = '009'` missed the first row.

**Cause.** Nothing recorded that the integers had been padded.

**Fix.** Their column is marked `lost_zeros`, and such a column does not become text. The zeros cannot be put back, since another batch may have had `9`.

**Test.** `test_codes_that_lost_their_zeros_do_not_become_other_codes`, in `tests/test_grown_files.py`. `test_padded_digits_keep_their_zeros_in_a_column_of_text` relied on the loss in its first batch, which now has no zeros.

**Cost.** The later file is refused. A column that release 0.6 stored has no mark.
