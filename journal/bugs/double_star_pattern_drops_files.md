# The pattern `survey/**` left out the files that lay directly in `survey`

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `double_star_pattern_drops_files.py` stored one file of four, without a word.

**Cause.** Patterns on a disk were expanded by the `glob` crate, for which a last `**` matches only subfolders.

**Fix.** Folders and patterns, on a disk and in a bucket, now follow one rule (`formats/src/pattern.rs`), which is
applied to each name on the way down. `**` stands for any number of folders, including none.

**Test.** `test_two_stars_stand_for_any_depth_and_for_none` in `tests/files/test_folders.py`.

**Cost.** A batch that was stored wrongly in this way is a `Conflict` if it is sent again under its key, because its
rows now differ.

**Independent check.** Its script passes. 27 paths and patterns, with `**` first, last and twice, with `..`, doubled
slashes and brackets in a folder's name, each gave the files that were meant or a refusal.
