# A pyarrow scanner could still lose a mask or a frame

**Found by** an independent tester of the last fixes.

**How it showed.** A scanner gave the masked `mag` the name `g`, which the file had too. The value under the mask was stored as real. So it was for `mag + 1` beside a mask that was kept, and FK4 was stored as ICRS if `c.ra` became `ra`.

**Cause.** astropy's notes find a column by name, and a scanner does not say what its columns are made of. [The earlier fix](scanner_rename_loses_mask_and_frame.md) guessed from the names, and looked only at scanners that had a new one.

**Options.**
- Refuse every scanner that leaves out a mask or a part of a coordinate. That misses `mag + 1` beside a mask that is kept.
- Accept a scanner only if its schema is that of its files. That misses one that lists every column and puts `mag` in the place of `g`, for its schema is then exactly that of a scanner that changes nothing.
- Refuse every scanner over files whose notes change what a stored value means.

**Fix.** The third, since it is the only one that does not guess (`_notes_that_change_values`, in `python/skyweave/_datasets.py`). Such notes are a mask, a frame other than ICRS, a time scale other than UTC, and an angle in radians or hours.

**Test.** `test_a_scanner_loses_no_note_whatever_it_calls_its_columns`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** An innocent scanner over such files is refused too. The path and the dataset itself still work, the latter with a filter. A table or a reader that was made from a scanner looks like any other, so it is not checked. Another unit, such as `Jy`, stays with the column's name, so a scanner that puts other values under that name gives them that label.

**Independent check.** Scanners renamed columns that had a frame in the table's `meta`, a galactic `SkyCoord`, radians in Arrow's own metadata, and NaNs. Each was refused or right. The cost above is real: two columns in `Jy` and `mJy` that swap names swap units, and arcseconds that are renamed to `ra` are taken for degrees. pyarrow shows neither, so the manual gives them as limits.
