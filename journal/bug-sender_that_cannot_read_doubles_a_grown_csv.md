# A sender that may not read stores a grown folder of CSV twice

**Found by** an independent tester of the clients. It is **open**.

**How it shows.** A folder gains a file in which a column of whole numbers has its first fraction. A token that may only ingest then stores the old files again.

**Cause.** Such a sender recognises old files only by the sums of their hashes. A folder's types are guessed from all its files, so the old numbers are now hashed as doubles.

**Why it is not fixed.** Keys that were made by that hash are in stores, so it cannot change. To hash each run of files in its own types too is left to try.

**Test.** `tests/known_issues/sender_that_cannot_read_doubles_a_grown_csv.py`.
