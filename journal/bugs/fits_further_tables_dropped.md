# Only the first table of a FITS file was read

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `fits_further_tables_dropped.py` stored one CCD of four, without a word.

**Cause.** The reader stopped at the first binary table.

**Fix.** It goes through every header (`formats/src/fits/tables.rs`). Tables with the first one's columns are read as
one. Another kind of table is passed over only if the first has positions and it has none. Anything else is refused, as
is a file that is cut short in a later extension or joined to another file.

**Test.** `test_tables_with_the_same_columns_are_read_as_one` and the three after it, in
`tests/files/test_fits_tables.py`.

**Cost.** A gzipped file is decompressed once more when it is opened, and once for each of its tables. A file with
tables of different kinds that may hold sources is now refused, even if its first table was the one meant;
`Table.read(path, hdu=1)` gives that one. A batch that was stored wrongly in this way is a `Conflict` if it is sent
again under its key, because its rows now differ.

**Independent check.** Its script passes. The fix still lost tables without a word in four ways: after a damaged header,
after a block of zeros, when the file was cut in the padding before them, and when their positions were called `RA_g`
and `DEC_g`. These are now refused, as is a further table with two columns in degrees. The same wider idea of a position
lets `X_WORLD` and `Y_WORLD` in degrees be followed by a list of exposures, which the fix had refused. Three new tests
in `tests/files/test_fits_tables.py` were seen to fail first. A file that ends in a block or more of anything but zeros
or blanks is now refused too. What still cannot be seen is a cut exactly between two extensions, or positions with
neither a telling name nor a unit. Other orders of columns, widths, units and frames in a later table gave the right
rows or a refusal.

**A second independent check.** The new refusals were judged by reading. A block of other bytes after the last table cannot be told from a table whose
header is damaged, nor half of the padding from a cut, so both are in doubt, and zeros, blanks and less than a block still pass. A
[cut between extensions](fits_cut_between_extensions.md) is now seen if the file has `NEXTEND`.
