# One query on a linked copy ruined the original

**Found by** an independent tester of the embedded store.

**How it showed.** A store whose `segments` was a symbolic link was copied with `cp -r`, or a plain one with `cp -al`. After one query on the copy, the original no longer opened, and its files were gone.

**Cause.** Whoever opens a store alone tidies it. Nothing tied a ledger to one folder of segments except their contents, which a copy shares.

**Fix.** The segments remember the path of their store, in `segments/home` (`cluster/src/embedded/home.rs`).

- A folder that shares just one of the two parts with that home is refused, and is told how to make a whole copy or to take over.
- A folder that has a link and is not the home may be such a copy, whose original has moved or is of an earlier release. It is read without being tidied, and becomes the home with its first entry.
- A store whose ledger has hard links first gives itself its own ledger, journal and position. So snapshots and their original can each be read and written.

To tidy only for writers would have been simpler. But the manual promises that an opening frees space, and one batch sent to the copy would still have ruined the original.
The first version compared the ledgers' paths, and so refused a store that was mounted at a second path. It now compares their folders' identities.

**Test.** Four tests of linked copies, in `tests/embedded/test_copies.py`.

**Cost.** One small file, which earlier releases ignore. The first opening after `cp -al` copies the ledger.

**Since then,** [a store parts from its snapshots at each write](../0580-parting-at-each-write.md).

**Independent check.** A tester of this fix found [reading_one_snapshot_ruins_the_next](reading_one_snapshot_ruins_the_next.md), [linked_copy_still_ruins_a_renamed_store](linked_copy_still_ruins_a_renamed_store.md), [full_linked_store_cannot_drop](full_linked_store_cannot_drop.md), [opening_on_a_full_disk_ruins_the_snapshot](opening_on_a_full_disk_ruins_the_snapshot.md), [owners_read_locks_the_group_out](owners_read_locks_the_group_out.md).
