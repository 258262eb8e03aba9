# Booleans that an older astropy wrote became nulls

**Found by** a developer, who [compared real files with astropy's reading](../0590-real-files-against-astropy.md).

**How it showed.** One of astropy's own samples has lists of booleans as the bytes 1 and 0, where FITS has `T` and `F`. Every value was read as null.

**Cause.** Any byte that was no letter counted as the standard's null, which is 0.

**Fix.** A column that has the byte 1 is refused. To read that as true would still have left each false a null.

**Test.** `test_booleans_that_are_written_as_bytes_do_not_become_nulls`, in [`test_fits_tables.py`](../../tests/files/test_fits_tables.py).

**Cost.** None.
