# A pyarrow table lost the ids, units and masks that its Parquet file kept

**How it showed.** `arrow_table_ignores_its_metadata.py`: through `pq.read_table`, an index of ids was renumbered,
radians were taken for degrees, and masked values for real ones.

**Cause.** Only the reader of Parquet files looked at what pandas and astropy note in a schema.

**Fix.** One recipe (`formats/src/notes.rs`) reads those notes, for files, tables and streams alike, and positions in
memory are converted to degrees as those of files are. A dataset whose files differ in their units, frames or masks is
refused, because it has only the first file's notes.

**Test.** `test_each_library_gives_the_same_rows` and `test_an_index_that_arrow_keeps_as_a_range_gives_the_ids` in
`tests/files/test_ways_in.py`.

**Cost.** A named range index is refused in a stream, a dataset or a table of another length, where it was dropped
before. Opening a dataset reads each file's footer. A table that used to lose its index or keep a column of masks now
has other columns, so a catalog that was begun with it refuses it; `table.replace_schema_metadata()` gives the old
meaning.
