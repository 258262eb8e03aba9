# A stated unit was ignored beside the parts of a position

**Found by** the developer who mended [a wider bug](stated_hours_are_ignored.md).

**How it showed.** With `unit="deg"`, an `RAh` of 5 and an `RAm` of 30 were stored as 82.5 degrees. So they were if the file declared `RAh` in degrees.

**Cause.** The parts were converted by their names, and no unit was compared with those.

**Fix.** The contradiction is refused. Obeying it was the other choice, but `--unit` is for both sides of a match. A command that meant it for its other file would then have got a new, wrong answer without a word.

**Test.** `test_a_unit_that_contradicts_the_parts_is_not_ignored`, in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**Cost.** Such a command must now say `--left-unit` or `--right-unit`.
