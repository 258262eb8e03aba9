# SDSS's errors were doubted once they were stored

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** `raErr` was accepted as arcseconds by its values, but `sep_arcsec < 3 * raErr` and the catalog's own Parquet copy were refused.

**Cause.** Every column with Rubin's name was stored with a doubt, even one whose values had ruled degrees out.

**Fix.** A column that is named as an error is judged as its rows arrive, and is stored without that doubt.

**Test.** `test_errors_that_were_accepted_as_arcseconds_are_not_stored_in_doubt`, in `tests/files/test_travelling_units.py`.

**Cost.** None.
