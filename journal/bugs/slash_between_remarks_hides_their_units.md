# A slash between remarks hid their units

**Found by** an independent tester of the fixes to files. It was a regression from [reading a remark on two columns](unit_of_two_columns_reaches_only_the_last.md).

**How it showed.** Under `# RA in hours / Dec in degrees`, hours were stored as degrees.

**Cause.** Every ` / ` was joined to its neighbours, as that of a rate is.

**Fix.** [The next change to remarks](usual_remarks_on_hours_and_radians_are_ignored.md) divides such words again, unless they end in a unit of time.

**Tests.** The last two in [`test_remarks.py`](../../tests/files/test_remarks.py). They were written after the fix, from the tester's script, which failed before it.

**Cost.** None.
