# Parts under other names were misread

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `ra_s` and `dec_s` were taken for the position, and `RAsec` was left out of one. Whole degrees in `dec_deg` beside `dec_min` were taken for the declination too.

**The cause.** The `s` of `s_ra` was allowed anywhere in a name, and only `RAh` and six names of further parts were known.

**The fix.** A column is not the position if it is named as seconds, or is whole and has its minutes beside it. Parts are not added up if any would be left out. Such tables are refused, for without a column of signs a declination of `-0` may have been lost.

**Its test** is `test_no_part_of_a_position_is_left_out_or_taken_for_the_whole` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester tried nine ways to name the parts of a position, and seven were refused. With ra, ra_mm and ra_ss, or with RA, m and s, the whole hours were stored as degrees. That has [its own entry](near_names_are_still_misread.md).
