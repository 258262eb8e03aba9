# Column that 0.6 widened still drops its floats

**Found by** an independent tester of this release's fixes.

**How it showed.** If release 0.6 widened a 32-bit column, a cut such as `mag >= 17.3` still drops a stored 17.3.

**Cause.** Release 0.6 has it too. Only a column that this release widens gets the mark that such a cut looks for.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/column_that_06_widened_still_drops_its_floats.py` is expected to fail.
