# Every file of a folder got the first one's epoch

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** The stars of a file with `EPOCH = 1991.25` were moved from 2016, and stored with that epoch. So were those of a FITS file's later tables.

**The cause.** An epoch was a note on a column, and a table had the notes of its first file.

**The fix.** If the files differ, the table gets a hidden column in which each row has its own file's epoch. It becomes `epoch_jyear` under the same rule as one file's epoch does. Always showing it would have changed the columns of folders that have no motions, and their receipts with them. A file that declares no epoch is refused beside one that does, unless the caller gives `epoch` or the match moves nothing.

**Its test** is `test_each_file_keeps_its_own_epoch` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** None is known.

**Independent check.** A later folder that has no motions got null epochs. It is now refused, and its files can be sent one epoch at a time.
