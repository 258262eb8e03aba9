# The name `ra_hmsdms` turned hours into degrees

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `12:30:00` was read as 12.5 degrees.

**The cause.** Any name that contained `dms` meant degrees.

**The fix.** It does not if the name also has `hms`, or if the column's unit is hours.

**Its test** is `test_each_half_of_a_position_is_read_as_it_was_meant` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester tried the names RA_HMSDMS, hmsdms_ra, ra_dms_hms and ra_hms, and a value written with h, m and s under ra_dms. Each gave 187.5 degrees for twelve and a half hours.
