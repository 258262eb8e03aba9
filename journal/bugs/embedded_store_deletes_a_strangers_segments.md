# Opening an embedded store with the wrong ledger deleted all its rows

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `embedded_store_deletes_a_strangers_segments.py` opened a store with another store's ledger, with none, and with its own from before a merge. Every pack was swept.

**The cause.** The sweep took whichever ledger was in the folder for proof. A refused label only made the node count as absent, and merges never raised the position that the segments remember.

**The fix.** The store opens only if the segments' label names the ledger's cluster or, if they have no label, the ledger names one of them. Every entry now raises the
remembered position, and that is synced before a sweep. Nothing is swept while the ledger names a segment that is missing, which is how the ledger of a
copy that has gone its own way shows itself.

**The test.** The first four tests of `tests/embedded/test_wrong_ledger.py`.

**The cost.** Two syncs whenever a store is opened alone. A store that has lost a segment frees no space until that segment is put back, or its batch is retracted or dropped.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. But a copy that has gone its own way need not name a missing segment, and [its ledger still had a batch deleted](ledger_of_a_copy_deletes_later_batches.md). That is now fixed too.
