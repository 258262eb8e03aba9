# Touching a store's files during a query stopped all collection

**Found by** an independent tester of the embedded store.

**How it showed.** No byte changed and every answer was right, but that process never deleted a file again.

**Cause.** A time of modification that changed during a read was noted as damage, and only a scrub would have cleared that.

**Fix.** That read still fails and is made again, but it is no longer held against the file.

**Test.** `a_pack_that_is_touched_during_a_reading_is_not_taken_for_damaged`, in `store/tests/store/damage.rs`.

**Cost.** None.

**Independent check.** An independent tester touched every file of a store, its ledger and locks too, every 0.4 s for 12 s beside matches and batches. Three matches were `Unavailable` meanwhile, and the others gave the right count. After 1,627 batches the store had all their rows in 548 files, so it had gone on collecting.
