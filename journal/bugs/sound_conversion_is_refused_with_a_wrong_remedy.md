# A sound conversion is refused with a wrong remedy

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `sep_arcsec < 30 * d25` was refused, and the conversion that the message dictated made the limit 60 times too wide.

**The cause.** The message was worded as if the term had no constant yet.

**The fix.** Half a conversion is accepted. Beside any other constant, the message gives one form for a multiple and one for a constant that converts already. We did not let `1 * x` vouch for a declared unit, because `1 * err` is also a limit of one sigma.

**Its test** is `test_a_constant_may_convert_a_unit_already`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** `30 * radius` passes for a radius in arcminutes, even if thirty radii were meant.
