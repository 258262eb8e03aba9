# The null of an unsigned FITS column from astropy was read as a number

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `unsigned_fits_null_becomes_a_value.py`: with `fill_value=0`, the masked value became 0 and a real
one became null.

**Cause.** The standard gives `TNULL` as it is stored, and astropy as it is after `TZERO`. We knew only astropy's
default filler.

**Fix.** A header that has astropy's comments is read in astropy's way. If its `TNULL` is also the standard's usual one,
such as 32767, the column is refused as ambiguous.

**Test.** `test_the_null_of_an_unsigned_column_is_what_its_writer_meant` in `tests/files/test_fits_tables.py`.

**Cost.** Someone who wrote a small positive `TNULL` by the standard with astropy's low-level classes now gets what
astropy itself reads. A batch that was stored wrongly in this way is a `Conflict` if it is sent again under its key,
because its rows now differ.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.
