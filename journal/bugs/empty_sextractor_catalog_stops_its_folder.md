# An empty catalog of SExtractor's stopped its folder

**Found by** an independent tester of files.

**How it showed.** A folder was refused because one file, of a frame with no sources, lacked the column `MAG_APER_1`.

**Cause.** SExtractor's header does not say how long its last array is. Only the rows show that.

**Fix.** Such a file is left out if it has no rows, and its columns are the first of the others'.

**Test.** `test_an_empty_catalog_of_sextractor_need_not_show_how_long_its_last_array_is`, in [`test_text_lines.py`](../../tests/files/test_text_lines.py).

**Cost.** None.
