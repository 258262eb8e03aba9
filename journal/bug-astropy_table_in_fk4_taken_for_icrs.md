# An astropy table that declared FK4 was taken for ICRS

**How it showed.** `astropy_table_in_fk4_taken_for_icrs.py`: the path was refused, but `Table.read(path)` found no
pairs.

**Cause.** Only the columns of a table were looked at, and not its `meta`.

**Fix.** The keywords in `meta` go to the function that marks the frames of a FITS file's columns. A `SkyCoord` keeps
its own frame.

**Test.** `test_the_keywords_of_a_table_in_memory_are_heeded_as_in_its_file` in `tests/files/test_frames.py`.

**Cost.** A table whose positions were converted, but whose `meta` still says FK4, is refused until that keyword is
removed or the positions are a `SkyCoord`.
