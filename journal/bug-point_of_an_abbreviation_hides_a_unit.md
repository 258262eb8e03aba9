# The point of an abbreviation hides a unit

**This is open.** **Found by** an independent tester of the fixes to files. It is a regression from one of them.

**How it shows.** A CSV's remark is ignored if a point stands between the name and its unit, as in `# RA, Dec. (rad)`. Set `unit`, or take the point out.

**Cause.** `respelt`, in `formats/src/csv/noted_units.rs`, takes every point before a space for the end of a clause. Commit `5727d02d` ignored such remarks too.

**Test.** [`point_of_an_abbreviation_hides_a_unit.py`](../tests/known_issues/point_of_an_abbreviation_hides_a_unit.py), which is expected to fail.
