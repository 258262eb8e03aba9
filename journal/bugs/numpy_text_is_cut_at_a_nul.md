# Text in a NumPy column was cut short at its first NUL

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `np.array([b"a\0b", b"a\0c"])` was stored as `a` twice. So ids or hashes of a fixed number of bytes could become equal, without a word. It has no script.

**Cause.** pyarrow takes NumPy's text of a fixed width for C's, which ends at a NUL. NumPy itself drops only those at the end.

**Fix.** Such a column is refused, for its meaning is in doubt: it may hold bytes, or text from a FITS file, where what follows a NUL means nothing.
The records of `fits.getdata` are known to be the latter, and are cut as their file is.

**Test.** `test_numpys_text_is_not_cut_short_at_a_nul` in `tests/files/test_ways_in.py`, which was seen to fail first. The test after it shows what still works.

**Cost.** One more pass over each such column. `Table.read` of a FITS file that has stray bytes after a NUL is now refused, so pass the file's path.

**Independent check.** About forty kinds of column were tried, among them big-endian, masked, strided and nested ones. A pandas column whose type is NumPy's bytes was still cut short.
It is now refused too, and `test_pandas_bytes_of_a_fixed_width_are_not_cut_short_at_a_nul` was seen to fail first. A single column that is taken out of `fits.getdata` is refused even if only blanks follow its NUL.

**Independent check.** A second one tried eleven pandas columns and tables, among them strided, empty and categorical ones. Each was refused or kept whole, except the `.array` of such a column, which was still cut short.
That is now refused too, and was added to the same test, which was seen to fail first.
