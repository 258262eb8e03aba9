# A FITS file that is cut exactly between two extensions loses the later tables

**Found by** an independent check of another fix.

**This can have no fix, and is [a limit](../../docs/reference/files.md#what-no-reader-can-notice)**, for files that have no `NEXTEND`.

**How it shows.** A file of two tables is cut where the second begins. Three rows of six are
stored, without a word.

**Cause.** FITS has no mark for the end of a file, and need not say how many extensions it has.

**What was fixed.** Many mosaic cameras do give that number, as `NEXTEND` in the primary header. A file with fewer is now refused
(`formats/src/fits/tables.rs`). `test_a_file_with_fewer_extensions_than_it_declares_is_refused` in `tests/files/test_fits_tables.py`
was seen to fail first.

**Cost.** A whole file with a stale `NEXTEND` is refused too, as when one table was saved with the primary header of many. It cannot be
told from a cut one. The message says to correct the keyword, or to choose the table by its number with `hdu`, for then no other table matters.

**Why the rest cannot be fixed.** A script showed that the cut file has the very bytes of a sound file of one table, so no reader can
accept the one and refuse the other. `CHECKSUM` and `DATASUM` do not help, because each covers only its own extension.

**What to do.** Gzip such files before they are copied, give them `NEXTEND`, or compare the receipt's rows with what you expect.

**Independent check.** The argument holds. The script was run again, and the cut file is byte for byte the file that astropy writes for the first table alone. So a reader that
refused it would have to refuse every ordinary FITS table, and nothing outside the file, such as its name or its time, tells the two apart.
