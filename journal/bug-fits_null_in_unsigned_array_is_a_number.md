# A null in a FITS array of unsigned integers is a number to astropy

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-fits_null_id_is_a_number_to_astropy.md), and the release has it too.

**How it shows.** If an array of `uint64` has a null and a value of 2⁶³ or more, and is written to FITS, astropy reads the null as 18446744073709551615.

**Cause.** `needs_mask` in the FITS writer gives arrays no mask.

**Test.** [`fits_null_in_unsigned_array_is_a_number.py`](../tests/known_issues/fits_null_in_unsigned_array_is_a_number.py), which is expected to fail.
