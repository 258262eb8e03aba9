# A place that has the back-up of a store's copy accepts the store's too, if the store has forgotten the catalog in which they differ

**This is open.** Nothing is lost. It is what remains of [a wider bug](bug-a_copy_backs_up_where_its_catalog_expired.md).

**Found by** a developer, while mending that bug.

**How it shows.** A store is copied, and each then adds other rows to a catalog of the same name. The store drops that catalog and expires it. The copy is backed up at version 2, and then the store, at version 3, to the same place.
The place should refuse the store, but accepts it. A restore then gives the store, which has no such catalog. `restore --at 2` still gives the copy's rows.

**Cause.** The store remembers only when it last dropped that name. So its back-up has just the batches and drops that the copy's would have, had the copy dropped and expired that catalog. That one must be accepted.

**What was tried.** [Comparing all that both still know](bug-a_copy_backs_up_beside_a_store_that_forgot.md), and [asking whether the source has reached the place's newest version](bug-a_copy_backs_up_where_its_catalog_expired.md),
mended the other cases. Neither can mend this one, for the two histories no longer differ. The ledger and the back-up would both have to keep a hash of the history for every version, for ever. That changes two formats, and was not tried.

**What to do meanwhile.** Back up each copy of a store to a place of its own.

**Its test** is [`a_store_backs_up_after_its_copy.py`](../tests/known_issues/a_store_backs_up_after_its_copy.py), which is expected to fail.
