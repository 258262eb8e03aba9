# TAP, cone search and xMatch rounded long ids that were decimals

**Found by** an independent tester of the clients.

**How it showed.** `COALESCE(gaia_id, 0)` of unsigned ids is a decimal. Three neighbouring ids came back over TAP as one double.

**Cause.** The check that a decimal fits a double stood at the entrance for files, and the HTTP port calls the writers directly.

**Fix.** The check is in the writers. That alone would have refused an ordinary query, so FITS and VOTable now hold a decimal with no places as a 64-bit integer.

**Test.** `test_a_long_id_that_has_become_a_decimal_keeps_its_digits`, in `tests/web/test_tap_formats.py`. It fails on 5727d02d.

**Cost.** Such a column is now a `long` where it was a `double`.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
