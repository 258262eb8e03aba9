# A store spoiled its newest snapshot while an older one was open

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** Both were hard-linked while the store was closed. Someone read the older, and the store's batches then went into the ledger that it shared with the newer.

**Cause.** [The first fix](reading_a_linked_copy_ruins_the_store.md) left the lock files linked, which seemed harmless. So the store did not find itself alone, and did not part from its snapshot.

**Fix.** The lock files are parted too, and the opening then takes the new locks. So does a process that was waiting for the old ones.

**Test.** `test_a_store_parts_from_its_newest_snapshot_though_an_older_one_is_open`, in `tests/embedded/test_copies.py`.

**Cost.** None.
