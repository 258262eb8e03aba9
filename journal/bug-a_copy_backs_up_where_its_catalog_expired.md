# A copy of a store can back up to the store's place, if the store has forgotten the catalog in which they differ

**This bug is open.** Its script is `tests/known_issues/a_copy_backs_up_where_its_catalog_expired.py`.

**How it shows.** A store is copied, and each then adds other rows to a catalog of the same name. The store drops that catalog, expires it, and is backed up. The copy's back-up to the same place
should be refused, but succeeds. A restore takes the highest version, which is the store's. Nothing is replaced or lost, and `restore --at` with the copy's version gives the copy's rows.

**Cause.** The store remembers only when it last dropped that name. So the copy looks just like the store as it was before the drop, and a back-up that began then may rightly end later.

**What was tried.** [Comparing all that both still know](bug-a_copy_backs_up_beside_a_store_that_forgot.md) mended the cases in which the copy has changed any other catalog.
For this one, neither the ledger nor the back-up has anything left to compare. A whole fix would keep a hash of the history for every version, for ever, in both formats. That was not tried.

**What to do meanwhile.** After going back to an older copy of a store, back it up to a new place.
