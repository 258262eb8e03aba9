# Seconds under other names are dropped

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** Seconds of declination called `SS`, `Dsec` or `DEs2000` were left out.

**The cause.** The column after `DEm` was suspected only if its name was on a list.

**The fix.** If the RA has seconds and the arcminutes are whole, seconds are expected. Any number that follows is then suspected, unless it is described, has another unit, or is named as a flux or a magnitude.

**Its test** is `test_a_last_column_that_may_be_seconds_is_not_left_out`, in [`test_whole_positions.py`](../../tests/files/test_whole_positions.py).

**The cost.** Such a table with an unexplained number after `DEm` is refused.
