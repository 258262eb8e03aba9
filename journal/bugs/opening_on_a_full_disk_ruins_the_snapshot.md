# A store that was opened on a full disk later wrote into its snapshot

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** Once there was room again, its batches went into the ledger that it shared with a hard-linked snapshot.

**Cause.** A failure to copy the ledger was only a warning.

**Fix.** Such an opening can read, but takes no entry while the ledger is shared.

**Test.** `test_a_store_that_had_no_room_to_part_from_its_snapshot_takes_no_batch`, in `tests/embedded/test_copies.py`. It was not run without the fix.

**Cost.** The store has to be opened again once there is room.
