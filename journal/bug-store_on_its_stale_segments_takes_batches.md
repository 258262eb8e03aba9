# A store on an old copy of its segments takes batches

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-store_without_its_segments_takes_batches.md), and the release has it too.

**How it shows.** If the disk of an embedded store's `segments` is not mounted, and an old copy lies under the mount point, the store acknowledges batches into that copy. Once the disk is back they are hidden, searches fail, and sending them again stores nothing.

**Cause.** `read_if_own` in `crates/cluster/src/embedded.rs` refuses only a new disk that has no segment. A folder with the right label passes, though it lacks the ledger's newest segments.

**Test.** [`store_on_its_stale_segments_takes_batches.py`](../tests/known_issues/store_on_its_stale_segments_takes_batches.py), which is expected to fail.
