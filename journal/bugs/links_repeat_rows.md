# A file that links led to was read once for each of its names

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `links_repeat_rows.py`: `latest -> v2` doubled the rows, and two links back to the folder made the
walk endless.

**Cause.** The walk did not remember what it had seen.

**Fix.** It remembers each file and folder by its resolved path, and a file with hard links by its inode. A file that is
linked into two Hive partitions still counts in both, because it gives other rows in each.

**Test.** `test_a_file_counts_once_however_many_links_lead_to_it` in `tests/files/test_folders.py`.

**Cost.** Each path is resolved once while a folder is listed. A batch that was stored wrongly in this way is a
`Conflict` if it is sent again under its key, because its rows now differ.

**Independent check.** Its script passes. A link to a folder, a loop, a link to a file and a hard link, all at once,
gave one row by each of six paths. `night=latest -> night=2` gives those rows under both values, as the entry says.
