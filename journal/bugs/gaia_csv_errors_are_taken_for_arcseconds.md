# Gaia's errors in a CSV were taken for arcseconds

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** A star at 50 sigma was reported at 2.

**The cause.** An error with no unit is in arcseconds, and CSV keeps no units.

**The fix.** `ra_error` and `dec_error` with no unit are refused in a table that has other columns of Gaia's. They are not taken for mas, because the manual used to tell users to convert them in place, and such a table looks the same. The remedy had to work for a CSV on the command line, so a column may now be named with its unit, as `ra_error:mas`.

**Its test** is `test_gaias_errors_need_their_unit` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** A program that converted these columns in place must now name them as `ra_error:arcsec`.

**Independent check.** A tester tried Gaia's errors in capitals, under VizieR's names, with few other columns, as an ellipse, on the right side and in an ingest. All were refused, and naming the unit mas gave the right 50 sigma.
