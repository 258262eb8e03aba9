# A null in a FITS array of unsigned integers is a number to astropy

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](fits_null_id_is_a_number_to_astropy.md), and the release has it too.

**How it showed.** If an array of `uint64` has a null and a value of 2⁶³ or more, and is written to FITS, astropy reads the null as 18446744073709551615.

**Cause.** The FITS writer gave a mask only to single integers.

**Fix.** An array gets a mask of its own shape.

**Test.** `test_astropy_reads_a_null_in_an_array_of_long_ids` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** Other readers see one more column.

**Independent check.** Six kinds of integer array with nulls, one of them nested, were written to FITS, and astropy read every null and value rightly.
