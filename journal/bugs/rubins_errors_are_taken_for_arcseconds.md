# Rubin's errors are taken for arcseconds

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `raErr` and `decErr` are in degrees. In a table that had lost its units they came to microarcseconds, and no pair was found.

**The cause.** Only Gaia's names were known to be in another unit.

**The fix.** Rubin's are too. SDSS has arcseconds under the same names, so they are refused only if some value is under 0.001. None of SDSS's is, and Rubin's are unless they exceed 3.6 arcseconds.

**Its test** is `test_rubins_names_need_a_unit_unless_their_values_are_too_large_for_degrees`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** A copy of SDSS's errors that has been stored or renamed must be named with its unit.
