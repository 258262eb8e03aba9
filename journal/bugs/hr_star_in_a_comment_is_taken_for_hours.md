# `HR 8799` in a comment was taken for hours

**Found by** an independent tester of the clients. It was a regression from [heeding remarks on hours](usual_remarks_on_hours_and_radians_are_ignored.md).

**How it showed.** Sound files were refused under comments such as `# RA Dec of HR 8799`, `# RA, Dec, HA (hours)` and `# Coordinates transformed from FK4 to FK5`. Under `# units: deg, mas, mas/yr, mag` no option helped.

**Cause.** The first word of a clause that could be a unit was taken for the position's. A list of units that could not be placed refused any table that had a column of errors.

**Fix.** Such a word is passed over where it is plainly a name, or the unit of a time that follows the declination, and so is a frame that the positions were moved from. We list those exceptions, and not the forms that count, because a form that we missed would then be a wrong answer. A list now only casts a doubt on the errors, which matters if they are used.

The tester's leads showed three more. A copy of the header in capitals, with `RAD` and `MAG` in it, is no longer taken for units. Hours after the only two degrees of a list are a time's. And `hours for ra`, which was stored as degrees, now needs `unit`. A second tester found that we had also let `must be precessed to FK5` pass, which is doubted again.

**Test.** `test_a_remark_on_something_else_leaves_the_positions_alone` and `test_a_list_of_the_units_that_occur_only_casts_doubts` in [`test_remarks.py`](../../tests/files/test_remarks.py).

**Cost.** `# Positions and position angles (rad)` still needs `unit`, for it has two readings.

**Independent check.** `HR 8799`, `FK4 to FK5` and a loose list of units are now read, but `B1950 and must be precessed to FK5` and `RA in hours, Per OB2 members` wrongly lost their refusals. That has been mended since.
