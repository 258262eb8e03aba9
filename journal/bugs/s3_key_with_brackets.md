# An S3 key with brackets read another object

**Found by** an independent tester of the web services and files.

**How it showed.** `s3://bucket/t[1].csv` read `t1.csv`, though both existed. On a disk, such a name means itself.

**Cause.** Any key with a bracket was taken for a pattern.

**Fix.** An object or a folder that has the very name is looked for first (`first_wildcard`, in `formats/src/files.rs`).

**Test.** `test_a_key_with_brackets_means_itself_if_it_exists`, in `tests/files/test_folders.py`, was seen to fail without the fix.

**Cost.** Up to two more requests for each part of a key that has brackets.
