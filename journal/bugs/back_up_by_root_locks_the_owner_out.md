# Root's back-up of a user's store locked its owner out

**Found by** an independent tester of the embedded store.

**How it showed.** After root had opened the store with a umask of 027, the owner's queries failed with `Permission denied`.

**Cause.** The opening flushed the owner's files into one that was root's, with root's umask.

**Fix.** Whoever makes a file in another user's store gives it the owner, the group and the mode of the ledger, as far as they may (`store/src/access.rs`). SQLite does the same for its journal.
That covers root's ingests as well as its tidying.

**Test.** `test_all_that_root_makes_in_a_users_store_belongs_to_that_user`, in `tests/embedded/test_copies.py`.

**Cost.** None in a user's own store.

**Independent check.** A tester had root, with a umask of 077, back up, ingest, retract, expire and export in a user's store, and back up an earlier release's store and one with a snapshot of hard links. Every file in the store stayed the owner's, who could still write, query and back up.
