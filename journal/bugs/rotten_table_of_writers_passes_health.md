# Rot in the ledger's table of writers passed for healthy

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** One flipped bit there passed `health --check`, and the next opening refused the store.

**Cause.** [The check](served_store_is_healthy_with_a_rotten_ledger.md) compared the last entry with the witness only on the old connection, whose cache had the sound page.

**Fix.** The fresh connection compares it too. Mending writes that page again from the cache.

**Test.** `test_a_served_store_mends_the_name_of_its_last_writer_too`, in `tests/embedded/test_evidence.py`.

**Cost.** One more sync for each check.
