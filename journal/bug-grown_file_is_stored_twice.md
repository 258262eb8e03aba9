# A file that has grown is stored again whole

**This is open.** It has not been fixed yet.

**Found by** a developer, while mending [the same bug in folders](bug-grown_folder_is_stored_twice.md).

**How it shows.** A file of three rows is ingested without a key, gains a row, and is ingested again. The catalog has seven rows.

**Cause.** The key is made from all the rows, so one more makes it new. Only a folder's or a pattern's files are also looked for in the catalog.

**Test.** [`grown_file_is_stored_twice.py`](../tests/known_issues/grown_file_is_stored_twice.py), which is expected to fail.
