# The owner's first opening locked a store's group out

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** Under a strict umask, no colleague could read the new `segments/home`, and so none could open the store.

**Cause.** Our own fix made that file with the caller's umask.

**Fix.** It gets the group and the mode of the ledger.

**Test.** `test_whoever_may_read_the_ledger_may_read_where_its_home_is`, in `tests/embedded/test_copies.py`. It was not run without the fix.

**Cost.** None.
