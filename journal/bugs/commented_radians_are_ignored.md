# Radians in a comment were ignored

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** Under `#,rad,rad`, or a commented line of units with a blank among them, radians were taken for degrees.

**The cause.** A comment gave units only right under commented names, and only if it had a field for each.

**The fix.** A comment above the rows that is mostly a list of units, with hours, radians or arcsec/yr among them, gives the columns' units, or is refused if they cannot be placed.

**Its test** is `test_radians_in_a_comment_are_not_passed_over` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** None is known.

**Independent check.** The first fix wanted every unit to be a usual one, and so missed `#,rad,rad,K` and `# [h] [deg]`.
