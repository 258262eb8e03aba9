# A pattern went into hidden folders, such as Spark's `_temporary`

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `pattern_reads_hidden_folders.py` stored every row twice.

**Cause.** Only the last name of each match was checked for being hidden.

**Fix.** Folders and patterns, on a disk and in a bucket, now follow one rule (`formats/src/pattern.rs`), which is
applied to each name on the way down. A name that starts with `.` or `_` is matched only by a step of the pattern that
starts with that mark too.

**Test.** `test_a_pattern_enters_a_hidden_folder_only_if_it_spells_out_the_mark` in `tests/files/test_folders.py`.

**Cost.** A batch that was stored wrongly in this way is a `Conflict` if it is sent again under its key, because its
rows now differ.

**Independent check.** Its script passes. No pattern that was tried entered a hidden folder unasked. The mark must be
the step's first character, so `[_b]*.csv` does not match `_f.csv`.
