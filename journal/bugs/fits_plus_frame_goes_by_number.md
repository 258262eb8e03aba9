# A table of FITS-plus lost its frame when an image was put before it

**Found by** an independent tester of the clients.

**How it showed.** astropy added an image to a file that STILTS had written. Its table, which was in FK4, was then matched as if it were in ICRS.

**Cause.** [Each table's frames](fits_plus_loses_its_frame.md) were found by the number of its extension, and the VOTable that declares them is not updated when extensions are added or removed.

**Fix.** A frame that the VOTable declares for a column of any table applies to every column of that name in the file (`formats/src/fits/plus.rs`).

**Test.** `test_such_a_table_keeps_its_frame_when_an_image_is_put_before_it`, in `tests/files/test_frames.py`, was seen to fail without the fix.

**Cost.** If a table in FK4 has been removed from such a file, the remaining tables that have the same names for their positions are still refused. `Table.read` reads them.

**Independent check.** STILTS wrote a file with one table in ICRS and one in FK4. It was refused, also after an image was put before both.
