# Stated hours were ignored

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** With `unit="hour"`, the row `12.5, +10:30:00` was stored at an RA of 12.5 degrees.

**The cause.** One flag said that the position was sexagesimal, and dropped the stated unit for both halves.

**The fix.** Each half carries that mark by itself, and the flag is gone.

**Its test** is `test_each_half_of_a_position_is_read_as_it_was_meant` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester tried decimal hours beside a declination of -00 30 00, radians beside a sexagesimal half, and a column that mixed both forms. The first was stored rightly and the others were refused.
