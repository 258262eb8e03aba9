# A served store stayed open to the machine's other users

**Found by** independent testers.

**How it showed.** A store that had one private table from before was never closed. Nor was the other disk that its `segments` was a link to.

**Cause.** An existing private table was taken for a sign that the owner had opened the folder again.

**Fix.** A file called `closed` records that the folder was closed once. It has the folder's inode, so it does not speak for a copy. A linked `segments` is closed with it.

**Test.** `test_a_private_table_from_before_does_not_keep_a_served_store_open`, in `tests/backup/test_closed_stores.py`, fails on release 0.6.

**Cost.** A folder that was opened on purpose under release 0.6 is closed once more.
