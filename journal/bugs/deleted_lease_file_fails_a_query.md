# Deleting `lock.users` let a writer collect a query's files

**Found by** an independent tester, who saw it once, as [a lead](../0684-a-third-search-and-its-fixes.md).

**How it showed.** The file was deleted while a query was being read. Another process then deleted a pack that the query needed. The query failed, and no stored row was lost.

**Cause.** A lease is a lock on a byte of that file, and the next process made a new file, which had no locks.

**Fix.** On Linux the same bytes of the folder `segments` are locked too, and that cannot be deleted without the rows. The file stays, because a network file system keeps a folder's locks to one machine.

The turn to collect is also a lock on that file, so two collectors could then run at once. Each took its term from the state that came back with its claim, which may already have the other's claim. Two beats in one term would move the fence an epoch too far.
We could not make that happen, and while the file is in place it cannot. A collector now uses the term of its own claim, so the later of the two voids the other.

**Test.** `test_a_query_keeps_its_files_though_the_file_of_leases_is_deleted`, in `tests/embedded/test_freeing.py`.

**Cost.** Up to two more system calls for each call to an embedded store.

**Independent check.** Five queries that were left unread for 18 s each, on dropped and expired catalogs, returned all 700,000 rows beside three writers that replaced and expired while lock.users was deleted every second.
