# An ECSV with a null inner array could not be read back

**Found by** the independent search of commit 5aa71dc.

**How it showed.** Our own file was refused for "an array of the wrong size". It has no script.

**Cause.** The inner array was written as one `null`, which does not fit the declared shape.

**Fix.** It is written as an array of nulls, as in FITS and VOTable.

**Test.** `test_a_null_inner_array_is_written_to_ecsv_as_an_array_of_nulls` in `tests/files/test_meanings.py`.

**Cost.** None.

**Independent check.** Its test fails on 5aa71dc, and passes now. No other input was tried.
