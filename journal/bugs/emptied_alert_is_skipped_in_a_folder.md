# An emptied alert was left out of its folder

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** An `.avro` or `.tbl` file of 0 bytes was passed over without a word.

**The cause.** Only the formats that are also written counted as known kinds.

**The fix.** Every ending of a table counts, and one check refuses an empty file before any reader sees it. An empty `.txt` is still a mark, such as `done.txt`, unless the tables have that ending too.

**Its test** is `test_an_empty_table_is_not_left_out_of_its_folder` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** None is known.

**Independent check.** A tester put empty, blank and zero-filled tables in folders, with capitals in their endings, gzipped, and in a subfolder. All thirteen folders were refused.
