# The units of a VOParquet file were ignored

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `voparquet_units_ignored.py` took radians for degrees.

**Cause.** The VOTable in the file's metadata was not read.

**Fix.** It is read with the other notes of a schema (`formats/src/notes.rs`), and gives the columns their units, frames
and descriptions.

**Test.** `test_the_units_of_voparquet_are_read` in `tests/files/test_ways_in.py`.

**Cost.** A file whose VOTable cannot be read is refused. A batch that was stored wrongly in this way is a `Conflict` if
it is sent again under its key, because its rows now differ.

**Independent check.** Its script passes. The path is converted. pyarrow's reading of the file is now refused if it is
not in degrees, [for it may have been converted](arrow_table_ignores_its_metadata.md).
