# A pyarrow table lost the ids, units and masks that its Parquet file kept

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `arrow_table_ignores_its_metadata.py`: through `pq.read_table`, an index of ids was renumbered,
radians were taken for degrees, and masked values for real ones.

**Cause.** Only the reader of Parquet files looked at what pandas and astropy note in a schema.

**Fix.** One recipe (`formats/src/notes.rs`) reads those notes, for files, tables and streams alike, and positions in
memory that have a unit of their own are converted to degrees as those of files are. A dataset whose files differ in their units, frames or masks is
refused, because it has only the first file's notes.

**Test.** `test_each_library_gives_the_same_rows` and the tests of a note of radians and of a range in
`tests/files/test_ways_in.py`.

**Cost.** A named range index in memory is refused, where it was dropped before. So are positions that only astropy's
notes say are not in degrees. Opening a dataset reads each file's footer. A table that used to lose its index or keep a column of masks now
has other columns, so a catalog that was begun with it refuses it; `table.replace_schema_metadata()` gives the old
meaning.

**Independent check.** Its script passes. The first fix made two new wrong answers, because the notes outlive edits. A
table that had been sorted got the ids of its range in the old order, and positions that had been converted by hand were
converted again. Nothing in the table tells these from one that is untouched, so both are now refused with a remedy, and
the tests of both were seen to fail first. Masks were right in batches, streams and scanners, and a table without its
column of masks is refused.

**A second independent check.** The two new refusals are fair for a table or a stream, since an edited one has the same notes as one that is
untouched. The tests that now expect them still check the values by the way that each message advises. But a dataset of the files themselves was refused
for its radians too, though nobody can have converted those. It is now converted, and its test was seen to fail first. A range in a dataset is still
refused, since the dataset may have a filter.
