# A southern declination was read as a northern one

**Found by** an independent tester of the clients.

**How it showed.** `30 15 10 S` was stored as +30.25, while `N` was refused. And `null="-"`, given for a table's missing magnitudes, emptied the column `DE-` of its minus signs.

**Cause.** Any run of marks could follow the seconds, and `S` is one of them. We had mended the same mistake in the console, and not looked here. A missing sign counts as a plus, as printed catalogs need.

**Fix.** A last `N` or `S` of an unsigned declination is its hemisphere. It marks seconds only if the minutes are marked by a letter too. `30d15m10S` and `30 15 10 s` could mean either, and are refused. A dash in `DE-` is never a null.

**Independent check.** A tester found that our first fix accepted `30D15M10N`, and so read the southern rows of such a column as northern ones with seconds. That form is refused again.

**Test.** Three tests in `tests/files/test_other_positions.py`, from `test_a_declination_may_end_in_its_hemisphere` on.

**Cost.** An unsigned `30 15 10s`, which was read as north, is now refused.
