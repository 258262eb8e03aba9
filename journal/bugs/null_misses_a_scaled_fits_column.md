# A null was not found in a scaled FITS column

**Found by** an independent tester, in release 0.6.

**How it showed.** `null=99.99` left the 99.99 of a column of hundredths as a magnitude.

**Cause.** 9999 times 0.01 is 99.99000000000001.

**Fix.** The reader compares the stored number with the one that the null would be stored as, in binary and in ASCII tables.

**Test.** `test_a_null_is_found_in_a_scaled_column` in `tests/files/test_fits_tables.py`, which fails on 0.6.

**Cost.** None.

**Not chosen.** To divide by 100 would give the nearest double, but other values than astropy's, and other keys for files that are stored already.
