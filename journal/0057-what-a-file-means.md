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
