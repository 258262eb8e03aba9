# Only the first table of a FITS file was read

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
