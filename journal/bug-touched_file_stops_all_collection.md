# Touching a store's files during a query stopped all collection

**Found by** an independent tester of the embedded store.

**How it showed.** No byte changed and every answer was right, but that process never deleted a file again.

**Cause.** A time of modification that changed during a read was noted as damage, and only a scrub would have cleared that.

**Fix.** That read still fails and is made again, but it is no longer held against the file.

**Test.** `a_pack_that_is_touched_during_a_reading_is_not_taken_for_damaged`, in `store/tests/store/damage.rs`.

**Cost.** None.
