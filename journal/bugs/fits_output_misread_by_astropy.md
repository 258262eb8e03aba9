# astropy misread or refused some FITS files that we wrote

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `fits_output_misread_by_astropy.py`: lists of unsigned integers came back as other numbers, and a
null in a list or a very long name made `Table.read` raise.

**Cause.** astropy does not apply `TZERO` or `TNULL` rightly to arrays of varying length, and wants a name to fit one
card.

**Fix.** Lists of unsigned integers are written in a wider signed type, and lists with a null as doubles, in which it is a
NaN. If that would change a value, the column is refused with a remedy. So is a name of over 68 characters.

**Test.** The last three tests in `tests/files/test_fits_tables.py`.

**Cost.** Those lists take more room, and come back in the wider type. What is refused was legal FITS that STILTS could
read, and must now be written in another format.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.
