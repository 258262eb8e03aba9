# A filter cannot leave out a row with no error

**This is fixed.** It was a needless refusal.

**Found by** an independent tester.

**How it showed.** One null error stopped a match by sigma, even with `where="err > 0"`.

**The cause.** The client tried the conditions only on rows that had no position or no id.

**The fix.** It also tries them on rows whose error, epoch or motion could be refused.

**Its test** is `test_a_condition_can_leave_out_a_row_whose_error_would_be_refused`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** The client reads those columns once more, if the match has a condition.
