# A loss of power just after etcd's snapshot could make all five members count as damaged

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `unsynced_snapshot_name_stops_the_ledger.py` removed the snapshot whose name etcd had not synced, from every member. The ledger never started again.

**The cause.** The launcher demanded the newest snapshot that the log mentions, while etcd starts from the newest that exists.

**The fix.** The launcher does as etcd does, provided that the log has every entry since that snapshot.

**The test.** `all_start_cold_though_each_has_lost_the_name_of_its_newest_snapshot`, in `crates/launcher/tests/ledger_members/damage.rs`.

**The cost.** Nothing.

**Independent check.** The script passes, and the test fails when the fix is taken out.
