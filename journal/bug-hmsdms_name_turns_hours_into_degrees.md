# The name `ra_hmsdms` turned hours into degrees

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `12:30:00` was read as 12.5 degrees.

**The cause.** Any name that contained `dms` meant degrees.

**The fix.** It does not if the name also has `hms`, or if the column's unit is hours.

**Its test** is `test_each_half_of_a_position_is_read_as_it_was_meant` in [`test_other_positions.py`](../tests/files/test_other_positions.py).

**The cost.** None is known.
