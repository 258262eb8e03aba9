# A cold start never ended if its founder's disk failed

**Found by** an independent tester of the cluster's core, who followed [an earlier lead](../0501-checking-the-members-again.md).

**How it showed.** The founder's disk failed just after it had saved the beginning of a new epoch. Four sound members that had every entry waited for it for good.

**Cause.** That one slot made it the newest disk, and a cold start waits for a newest disk that cannot be written.

**Fix.** Each member also says where its log ends without any beginnings of epochs that nothing follows. If the newest disk cannot be written, a writable one that is the newest by that measure begins the next epoch.
Such slots hold no entry, and the next epoch has a higher number than any of them. The choice is unchanged when the newest disk is writable.

**Test.** `a_cold_start_waits_for_a_founder_whose_disk_fails_only_if_no_other_has_its_entries` in `crates/consensus/src/simulation/disks.rs` failed without the fix. It also shows that the others still wait if the founder has the last copy of an entry.

**Cost.** A member's status has one more field on the wire.
