# A rotten record of writers, and then a new entry, stop a store

**This is open.** **Found by** an independent tester of the operator's tools.

**How it shows.** One bit flips in the ledger's table of writers. A process whose SQLite has that page cached stores another batch, and ends.
Every other process is then refused, and so is every later opening. No row is lost: the store opens whole once `segments/last-entry` is deleted.

**Cause.** The segments know the ledger's last entry only by its position and its writer. The file now names another writer there, which is just how the ledger of a diverged copy looks.
A process mends the file only if it remembers every entry, and this one lacks the last.

**What a fix needs.** The segments would have to remember a hash of all the entries too. To read on without that would let a copy's ledger in, and the store would then delete its own batches.

**Test.** [`rotten_writer_and_a_new_entry_stop_a_store.py`](../tests/known_issues/rotten_writer_and_a_new_entry_stop_a_store.py), which is expected to fail.
