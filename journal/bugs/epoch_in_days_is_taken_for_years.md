# An epoch in days is taken for years

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A time from TESS of 1389 days dated a detection to the year 1389.

**The cause.** Nothing looked at the unit of an epoch.

**The fix.** An epoch that declares another known unit than the year, or is named as days, is refused. It cannot be converted, for nothing gives its zero point.

**Its test** is `test_an_epoch_in_days_is_refused`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** None was seen.
