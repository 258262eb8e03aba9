# A reader silently missed batches after its mirror was refreshed in place

**Found by** an independent tester of the embedded store.

**How it showed.** After `rsync --inplace --delete`, a process that had the mirror open got one of eleven batches, and no error.

**Cause.** A replaced ledger was known only by its inode and by the segments' notes, and that refresh keeps the first and replaces the second. The reader went on from a position that its own tidying had reached.

**Fix.** A process remembers the last entry that it found, with its writer. It refuses a log that no longer has that entry.

**Test.** `test_a_reader_is_refused_once_its_mirror_has_been_refreshed_in_place`, in `tests/embedded/test_copies.py`.

**Cost.** One more look-up in SQLite when another process has added entries.

**Independent check.** A tester refreshed an open mirror in place with 0 to 60 new batches, and then searched, followed and wrote. The reader either got every batch or was refused, and opening it again gave all the rows.
