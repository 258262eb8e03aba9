# Some sound inputs were refused

**Found by** independent testers.

**How it showed.** These were a line of units that ended in `arcsec cm-2`, a table of words under a title, `0 = 1 AND n IN (1, 'x')`, and a DataFrame with big-endian columns. `avg` of text was rightly refused, but asked for a report to DataFusion.

**Cause.** An angle before any negative power was taken for half of one unit. A header of words showed no sign of being one. The constants of a term were folded though it was never needed. pyarrow takes only its machine's order of bytes.

**Fix.** An angle or a length is never per area. Small words above a column of capitals are a header. A constant that decides an `AND` or an `OR` does so before the other term is folded. Swapped columns are copied, and DataFusion's request is left out of its messages.

**Test.** The last two tests of `tests/files/test_lost_blanks_and_masks.py`, `test_a_frame_may_have_the_big_endian_columns_of_a_fits_file` in `tests/test_libraries.py`, and two in `tests/test_same_numbers.py`.

**Cost.** None.
