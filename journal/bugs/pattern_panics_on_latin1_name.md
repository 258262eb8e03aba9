# A pattern panicked beside a file whose name was not UTF-8

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `pattern_panics_on_latin1_name.py` exited with 101.

**Cause.** The `glob` crate's walk unwraps each name as text.

**Fix.** Our own walk lists the folders, and matches such a name with its odd bytes replaced. The file is opened by its
real name.

**Test.** `test_a_pattern_reads_names_that_are_not_unicode` in `tests/files/test_folders.py`.

**Cost.** None.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.

The test was later seen to fail on `5aa71dc`.
