# What a file means

## The problem

The readers gave a file's columns as they were stored, which is not always what its writer meant. astropy keeps a mask in
a second column and its units in a YAML header, so masked values were counted, and radians were taken for degrees. Hive keeps
columns in the names of folders, and those vanished. Files of an unknown kind in a folder were skipped without a word.

## The options

- **Let astropy read its own files.** That is exact, but the command line has no Python, and the file would have to fit in memory.
- **Refuse every file that has such a header.** That is safe, but astropy writes the header into every Parquet file.
- **Mend the table after its files have been joined.** This fails for folders, because astropy writes a mask only into
  those files that have a masked value.
- **Give each file a recipe for each column.** Chosen. A recipe says which stored columns make the column, and how. It
  serves masks, coordinates, times and partitions alike, and the files are compared only after it has been applied.

Only astropy can convert frames and time scales, so those columns are refused. The refusal comes when the column is read,
and not when the file is opened, so a match that does not need the column still works.

A file's positions are converted in the client, and not where a gateway checks a batch. That way a table in SQL has them
in degrees too, as it does when it comes from astropy. No other column is converted. That would need a whole library of units,
and would change the types of integer columns, so another unit is refused.

In a folder, a file of an unknown kind is now refused unless its name shows that it holds no rows. Listing the kinds that do
hold rows would have missed some, such as Hive's `000000_0`. Names that start with `_` are still skipped, for Spark, pyarrow and
our own `synth night` all mark files that way.

## What I guessed wrong

- A Julian date in UTC is not a plain count of days. On the 27 days that had a leap second, its fraction is of 86,401 seconds.
- FITS holds a time as a pair of numbers, so at first I added up any pair. A column with two times in each row then came out as
  one date in 2181. It is now refused.
- The panic on sliced tables was not in our code. Arrow for Rust applies the offset of a nested structure twice. Copying
  the table in Python would have avoided it, but moving the offsets down to the leaves copies nothing.

## A second round

An independent test found more files that were read without an error, but not as their writers meant them.

- **Frames.** Refusing every file that mentions FK4 would refuse VizieR's tables, which often have B1950 positions beside J2000
  ones. So a reader only marks the columns, and the refusal comes when one is used as a position. The mark travels with the
  column, so it also covers uploads and SQL. FK5 J2000 is read as it is, now also from a `SkyCoord` in a file.
- **Pairs of positions.** A list of usual pairs would not help a caller who names only `gaia_ra`. So two names are a pair if they
  differ only in their words for the axes. Unlike names are still put together, if the table has just one usual name for
  the other axis, because callers do match `ra="moved"` with a plain `dec`.
- **The word `null`.** pandas takes `NA` and the like for null in every column, which loses real flags and names. Here only `null`
  without quotes is null everywhere, and the other words only among numbers or booleans. astropy does not quote a text that
  says `null`, so its ECSV is exempt.
- **INT96.** No 64-bit type has both its range and its nanoseconds. Decoding each column twice would show which was needed, but a
  column's type would then depend on its values. Microseconds are what Spark itself holds, so they were chosen.
- **Quotes in TSV.** Ignoring them would break the files that pandas and we ourselves write. Only a quoted value that looks like
  whole rows is refused.
- **DATASUM.** At first I refused every table that disagreed with it. But `Table.read`, an edit and `write` leave the old sum in
  the new file, and that is everyday work. Such a file has a new header too, so the sum now counts only where CHECKSUM still
  fits the header. Values that were edited under an untouched header cannot be told from damage, and are refused.
