# The scale of a unit is cut to six digits

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the clients.

**How it shows.** A column whose unit is 1.23456789 Jy comes back with the same values, in a unit of 1.23457 Jy.

**Cause.** `_labels` in `python/skyweave/_columns.py` notes a unit as astropy prints it, which is with six digits.

**Test.** [`scale_of_a_unit_is_cut_to_six_digits.py`](../tests/known_issues/scale_of_a_unit_is_cut_to_six_digits.py), which is expected to fail.
