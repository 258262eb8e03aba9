# One file's unit was applied to the positions of files that had none

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `folder_lends_a_unit_to_other_files.py` multiplied degrees by 15 or by 57.3.

**Cause.** A folder's column took the first unit that any file declared, and was then converted as a whole.

**Fix.** Positions are converted only if every file declares the unit. Otherwise the folder is refused, since nobody can
tell whether the unit was forgotten or degrees were meant.

**Test.** `test_a_file_whose_positions_have_no_unit_is_not_lent_that_of_another` in `tests/files/test_folders.py`.

**Cost.** Such a folder is refused even if all its files are in fact in that unit.

**Independent check.** Its script passes. Two tables of one FITS file, of which only one gave radians, were refused too.
