# Units slid to other columns

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** In a table as astropy prints it, `id` has no unit, so `dec` got the `mas` of the parallax, and every row was stored on the equator.

**The cause.** A short line of units was handed out from the left. Between spaces, any of its fields may be the blank one.

**The fix.** Between spaces, a unit belongs to the stroke of the rule that it stands above, if the names line up with that rule. That also reads `mas / yr`. A short line that cannot be placed so is refused, and so is one in which two signs for arcseconds have made one field.

**Its test** is `test_the_units_of_a_printed_table_stay_with_their_columns` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** A short line of units between spaces that lines up with no rule is refused, even if only its last units were blank.

**Independent check.** A tester found that printed tables with a rule for each column are read rightly, also with Greek letters. Without such a rule, a blank unit under id together with the unit km s-1 still gave dec the unit mas, and so did a short line between tabs. That [has been mended](unit_of_two_words_slides_the_units.md).
