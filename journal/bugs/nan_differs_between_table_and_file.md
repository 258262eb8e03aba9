# A NaN was a number in an astropy table and its Parquet file, but null in its other files

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `nan_differs_between_table_and_file.py`: `mag > 20` kept a NaN from two of the five forms of one
table.

**Cause.** FITS writes a masked float as NaN, so its reader must take NaN for null. Nothing did the same for the table
in memory or for Parquet. Empty strings differed in the same way.

**Fix.** In a table that comes from astropy, a NaN and an empty string are null in every form (`formats/src/blanks.rs`).
Arrow, Polars, plain dicts and other Parquet files still keep them as values, since they are promised to come back bit
for bit.

**Test.** `test_each_format_gives_the_same_rows_as_a_file_a_folder_or_a_pattern`,
`test_each_library_gives_the_same_rows` and `test_a_nan_inside_astropys_arrays_is_null` in
`tests/files/test_ways_in.py`.

**Cost.** One more pass over the floats and strings of such a table. Rows that are already stored keep their NaN. An
astropy table or Parquet file with a NaN or an empty string, which an older version stored under a key, was at first a
`Conflict` if it was sent again under that key. [It is a repeat again](astropy_repeat_conflicts_after_the_upgrade.md).

**Independent check.** Its script passes. A NaN and an empty string were null in a table, a `QTable`, four formats, FITS
records and pyarrow's reading of the Parquet file.
