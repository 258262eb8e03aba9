# The Gaia archive's ECSV was refused if its query had two lines

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `gaia_archive_ecsv_refused.py`: "an unsound ECSV header".

**Cause.** The archive puts the `|` that starts a long text on its own line, no further in than its key. PyYAML allows
that, and our parser does not.

**Fix.** Such a mark is moved up beside its key before the header is parsed.

**Test.** `test_the_texts_of_several_lines_in_the_ecsv_of_the_gaia_archive_are_read` in `tests/files/test_meanings.py`.

**Cost.** None.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.
