# Some copies and expressions lose a position's unit or frame

**This is fixed.** It gave wrong answers, and release 0.5 has it too.

**Found by** an independent check of the rule that a doubt follows a table into its copies.

**How it showed.** In each of these, a position in hours or in FK4 is later matched as ICRS degrees:

- A CSV copy of a table whose columns have a survey's names, such as `TARGET_RA`, `raStack` or `X_WORLD`. The writer seems to find only the usual names.
- `round(ra, 5)` or `avg(ra)` of a position in FK4, and `RA_hours AS ra`.
- A VOTable whose only word of it is a comment after `</VOTABLE>`, or an FK4 `COOSYS` after the table that no field refers to.

The same check found that `to_astropy` dropped a doubt that the release had kept. That is mended, and has a test.
It also found that a harmless comment past the first 8 MiB of an ECSV file, such as `# seeing in mas`, gets the file refused even if it declares degrees.

**The fix.** Marks pass through every expression and reach every possible position of a copy, and a VOTable is heard to its last byte. See [the decision](../0900-marks-and-units-pass-by-default.md).

**Its tests** are at the end of [`test_passed_on_remarks.py`](../../tests/files/test_passed_on_remarks.py).
