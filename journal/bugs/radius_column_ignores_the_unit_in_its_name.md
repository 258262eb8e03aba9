# A column of radii ignores the unit in its name

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A column called `radius_arcmin` was taken for arcseconds, so a supernova lost its host. Nor could the unit be stated.

**The cause.** The rules for names and remarks were applied only as errors and motions were taken in. A radius is chosen when the match is asked.

**The fix.** Radii ask `unit_for`, as errors do, and `size:arcmin` states a unit. We first meant to put the unit into the layout of the task, but tasks are cached by the addresses of their layouts. So the gateway spells the unit out in the name of the radius.

**Its test** is `test_a_radius_is_in_the_unit_that_ends_its_name_or_that_is_stated`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** During a rolling upgrade, a node of release 0.6 refuses such a match. It used to answer it wrongly.
