# A null id in FITS was a number to astropy

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** In an outer match with ids of 2⁶³ or more, astropy read no partner as 18446744073709551615.

**The cause.** The file was sound. astropy compares `TNULL` with the scaled value and the standard with the stored one, so no `TNULL` suits both.

**The fix.** Such a column also gets a mask in astropy's own form. astropy and Skyweave fold that into the column, and other readers still have `TNULL`. Refusing the file would have taken it from those.

**Its test** is `test_astropy_reads_a_long_id_beside_a_missing_one` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** Other readers see one more column, such as `right_id.mask`.

**Independent check.** A tester found that nulls beside extreme integers of five types are read rightly, also gzipped and in a full outer match. A null inside an array of unsigned 64-bit integers was still read by astropy as 18446744073709551615. That has [its own entry](fits_null_in_unsigned_array_is_a_number.md).
