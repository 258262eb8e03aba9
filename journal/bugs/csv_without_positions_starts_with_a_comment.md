# A CSV without positions starts with a comment

**This is fixed.** It broke a promise.

**Found by** an independent tester.

**How it showed.** The CSV of stars' Galactic X and Y, or of a sidereal time, had a comment, which pandas took for the names.

**The cause.** In a table with no named position, any two neighbouring floats or angles were taken for one.

**The fix.** A multiple of a sine or a cosine, a time in hours and a small angle are no longer taken for half of a position.

**Its test** is `test_a_csv_that_nobody_could_misread_has_no_comment`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** Two bare floats of a table whose frame is in doubt still get the comment, for a caller could name them as a position.
