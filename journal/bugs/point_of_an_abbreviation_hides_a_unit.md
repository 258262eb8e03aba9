# The point of an abbreviation hid a unit

**Found by** an independent tester of the fixes to files. It was a regression from one of them.

**How it showed.** A CSV's remark was ignored if a point stood between the name and its unit, as in `# RA, Dec. (rad)`. Commit `5727d02d` ignored such remarks too.

**Cause.** `respelt`, in `formats/src/csv/noted_units.rs`, took every point before a space for the end of a clause.

**Fix.** A point ends one only before a capitalised word. Where that joins two sentences, a unit can only cast a doubt on more columns.

**Test.** The remarks with points in `tests/files/test_remarks.py`.

**Cost.** A few more remarks may need an option.
