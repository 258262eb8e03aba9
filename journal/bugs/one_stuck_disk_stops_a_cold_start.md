# One member's stuck disk stopped a cold start

**Found by** an independent tester of the cluster's core.

**How it showed.** One member's syncs hung, and all five were restarted. That member never answered, so the ledger stayed down. With syncs that failed, it came back.

**Cause.** After reading its log, a member tries a write, and it waited for that with no limit before it answered anyone.

**Fix.** It stops waiting once the disk counts as stuck, by the same rule as for any other write. It then says what it has, as a member with a read-only disk does, and goes on trying to write.

That was not enough, and we had called it fixed on the word of the simulation alone. The tester's script still failed on real members, and a stack trace showed why:
the program synced the name of its folder before it started the member, outside the disk that is timed and simulated. That sync is now a part of the disk's first write.
Another tester then froze a real file system, where even to make a folder that exists waits. So that is done only if it is missing.

**Test.** `test_a_cold_start_ends_though_one_member_cannot_write` in `tests/cluster/test_faulty_disks.py` has real members, and failed with the first fix alone. `a_cold_start_ends_though_one_members_syncs_hang` in `crates/consensus/src/simulation/disks.rs` failed without the fix.

**Cost.** None is known. A disk whose reads hang is still waited for, because it may have the last copy of an entry.
