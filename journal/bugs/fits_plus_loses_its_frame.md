# A FITS file of STILTS or TOPCAT in FK4 was taken for ICRS

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** A VOTable in FK4 was refused, but the FITS file that `stilts tcopy` made of it was matched as if it were in ICRS.

**Cause.** Those programs write "FITS-plus", which keeps the `COOSYS` in a VOTable in the primary HDU and has no `RADESYS`. That VOTable was not read.

**Fix.** Its frames are now given to the columns of the same names (`crates/formats/src/fits/plus.rs`), so the file is refused just as its VOTable is. In a file of several tables, [the frames of each are taken for all](fits_plus_frame_goes_by_number.md).

**Test.** `test_the_fits_that_stilts_makes_of_a_votable_keeps_its_frame`, in `tests/files/test_frames.py`, was seen to fail without the fix.

**Cost.** The primary header of each FITS file is read once more. A file whose VOTable has a `COOSYS` but cannot be read is now refused.

**Independent check.** A file whose second table was in FK4 was still taken for ICRS (`small_leftovers`). Every table's frames are now read, and `test_each_table_of_such_a_file_has_its_own_frame` was seen to fail without that.
