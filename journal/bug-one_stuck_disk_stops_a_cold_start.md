# One member's stuck disk stopped a cold start

**Found by** an independent tester of the cluster's core.

**How it showed.** One member's syncs hung, and all five were restarted. That member never answered, so the ledger stayed down. With syncs that failed, it came back.

**Cause.** After reading its log, a member tries a write, and it waited for that with no limit before it answered anyone.

**Fix.** It stops waiting once the disk counts as stuck, by the same rule as for any other write. It then says what it has, as a member with a read-only disk does, and goes on trying to write.

**Test.** `a_cold_start_ends_though_one_members_syncs_hang` in `crates/consensus/src/simulation/disks.rs` failed without the fix.

**Cost.** None is known. A disk whose reads hang is still waited for, because it may have the last copy of an entry.
