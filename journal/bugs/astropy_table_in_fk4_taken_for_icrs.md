# An astropy table that declared FK4 was taken for ICRS

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `astropy_table_in_fk4_taken_for_icrs.py`: the path was refused, but `Table.read(path)` found no
pairs.

**Cause.** Only the columns of a table were looked at, and not its `meta`.

**Fix.** The keywords in `meta` go to the function that marks the frames of a FITS file's columns. A `SkyCoord` keeps
its own frame.

**Test.** `test_the_keywords_of_a_table_in_memory_are_heeded_as_in_its_file` in `tests/files/test_frames.py`.

**Cost.** A table whose positions were converted, but whose `meta` still says FK4, is refused until that keyword is
removed or the positions are a `SkyCoord`.

**Independent check.** Its script passes. `RADESYS` and `EQUINOX` were heeded in either case, as text or as numbers, and
in a `QTable`. They are not if the value is bytes or a `Quantity`. `RADEn` in `meta` goes by a column's place, so it
marks other columns once some have been left out. astropy keeps no frame from a VOTable, which files.md now says.
