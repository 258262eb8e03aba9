# Positions in radians were stored as degrees if a pyarrow scanner had renamed them

**Found by** an independent tester of the clients.

**How it showed.** A file that astropy wrote had `alpha` and `delta` in radians. A scanner that called them `ra` and `dec` was ingested without a word, and its stars were in the wrong place. So were those of a folder whose second file was in radians.

**Cause.** astropy's notes find a column by its name. And a scanner's files were compared only in the columns that had the names of its own.

**Fix.** A table is refused if its notes name a column in radians or hours that it no longer has, while its positions are columns that the notes do not know (`_check_positions_are_not_renamed`, in `python/skyweave/_tables.py`). A scanner that has new names has its files compared in all their columns (`_datasets.py`).

**Test.** `test_radians_that_a_scanner_has_renamed_are_not_taken_for_degrees`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** A table whose radians were converted into new columns, and then dropped, is refused too. The message gives the remedy. pyarrow's `rename_columns` drops all the notes before Skyweave sees the table, so that cannot be noticed.

**Independent check.** Renamed radians were refused if astropy's notes declared them, and converted if the field itself did. A scanner that renames a masked column still stores its hidden values as real ones, and one that renames a coordinate in FK4 still stores it as ICRS. Renamed degrees are refused if an unrelated column in radians is left out. [The mask and the frame](scanner_rename_loses_mask_and_frame.md) have since been mended. The refusal of renamed degrees remains.
