# `rad_ra` was taken for degrees

**This is fixed.**

**Found by** a review of what the journal had left open.

**How it showed.** Positions in `rad_ra` or `hours_ra` were stored as degrees.

**The cause.** Only what follows the axis in a name was looked at.

**The fix.** The word before it counts in the same way. The names `ra50`, `lambda` and `az` show other frames too.

**Its test** is `test_a_name_may_begin_with_its_unit` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** A `rad_ra` that means a radio position needs `unit="deg"`.

**Independent check.** A tester tried eleven names such as radRA, hrs_ra, rad.ra and ra_in_radians, and ten were refused. The name rad_target_ra, with a word between the unit and the axis, was still taken for degrees. That has [its own entry](near_names_are_still_misread.md).
