# A snapshot was refused after its store had been opened on a full disk

**Found by** an independent tester of the embedded store, as a part of [a worse bug](opening_on_a_full_disk_ruins_the_snapshot.md).

**How it showed.** Once there was room again, the snapshot was refused because it "shares `ledger.sqlite`" with the store.

**Cause.** The store had had no room to copy its ledger, and a ledger that was shared by a hard link counted as unsafe.

**Fix.** It is safe now that [every write parts it first](../0580-parting-at-each-write.md), so the refusal is gone.

**Test.** `test_a_store_that_had_no_room_to_part_from_its_snapshot_does_so_once_it_has`, in `tests/embedded/test_copies.py`.

**Cost.** None of its own.
