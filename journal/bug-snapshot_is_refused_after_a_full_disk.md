# A snapshot is refused after its store was opened on a full disk

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the embedded store, as a part of [a worse bug](bug-opening_on_a_full_disk_ruins_the_snapshot.md).

**How it shows.** The store no longer writes into the snapshot. But once there is room again, the snapshot is refused because it "shares `ledger.sqlite`" with the store.

**Cause.** The store had no room to copy its ledger, so the two still share it. `check_apart` in `cluster/src/embedded/home.rs` then takes the snapshot for a linked copy.

**Test.** [`snapshot_is_refused_after_a_full_disk.py`](../tests/known_issues/snapshot_is_refused_after_a_full_disk.py), which is expected to fail.
