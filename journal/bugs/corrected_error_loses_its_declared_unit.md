# A corrected error loses its declared unit

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `sqrt(err * err + 4) AS err`, of an error in mas, was later matched as arcseconds.

**The cause.** Arithmetic dropped the unit, and put no doubt in its place. A constant factor also ended every doubt about an error.

**The fix.** The check of a statement's units already knows what each value is in. An angle or a rate that does not come out in the usual unit is now marked as in doubt. Only a factor that converts it ends a doubt.

**Its test** is `test_a_computed_error_is_in_doubt_unless_it_is_in_arcseconds`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** None was seen.
