# A table that a scanner made keeps a computed column's old unit

**This can have no fix, and is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).**

**Found by** the developer who mended [the same bug in scanners](scanner_gives_a_computed_column_the_old_unit.md).

**How it shows.** A scanner turns `flux` from Jy into mJy. Its `to_table()` is stored as 1000 Jy.

**Cause.** pyarrow keeps the notes of the file, and such a table no longer knows which file that was. So its values cannot be compared with anything.

**Why it cannot be fixed.** We wrote that table to an Arrow stream, and did the same with the plain reading of a file that really has 1000 Jy. The two were identical, byte for byte, notes and all.
To refuse both would refuse every `pq.read_table` of an astropy file with units. To drop the units of both would turn motions in arcsec/yr into mas/yr.

**What to do.** Give a computed column a new name, or pass the scanner itself, which is checked.
