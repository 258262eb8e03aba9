# A batch spoiled the store's hard-linked snapshots

**Found by** a developer, for a snapshot of an open store. An independent tester of the operator's tools showed it for snapshots of a closed one.

**How it showed.** After `cp -al` of an open store, its next batch went into the snapshot's ledger too, which then named a segment that the snapshot lacked. The same happened about one time in four if snapshots were being read while the store was opened, and always if its ledger was a symbolic link.

**Cause.** A store parted from its snapshots only when it was opened, and only if it then seemed to be alone.

**Fix.** [Every write parts its file first](../0580-parting-at-each-write.md).

**Test.** `test_snapshots_of_an_open_store_keep_their_rows_and_disturb_none_of_its_users` and the next, in `tests/embedded/test_copies.py`.

**Cost.** Three more system calls for each use of the ledger, and a few looks at files for each write. The first write after a snapshot copies the ledger.

**What cannot be helped.** `cp -al` links one file at a time. If a batch is committed meanwhile, the snapshot may have the entry and not the segment, as any other copy may.
