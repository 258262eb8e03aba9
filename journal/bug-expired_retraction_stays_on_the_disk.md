# The bytes of an expired retraction can stay in a pack

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the operator's tools.

**How it shows.** One row is merged with 40 batches, retracted and expired. No query or back-up has it, but its bytes are still in a file of `segments`.

**Cause.** Its segment is rewritten, but the old one shares a pack with other cells' segments. A sweep leaves a pack alone until an eighth of it is dead (`store/src/sweep.rs`).

**What a fix needs.** The row may be in dead segments of several generations, of which the ledger knows nothing any more. To rewrite every pack that has any dead segment would find them all, but a camera that replaces batches would then have its packs copied at every sweep.

**Test.** [`expired_retraction_stays_on_the_disk.py`](../tests/known_issues/expired_retraction_stays_on_the_disk.py), which is expected to fail.
