# One stuck disk, the leader's, stopped every write

**Found by** an independent tester of the ledger.

**How it showed.** If the leader's disk stuck just after a batch, and the next came over 200 ms later, the leader stayed and answered nothing.

**The cause.** An idle member adds a note to its log, and that write was not timed. If it met the stuck disk, the only task that saves waited in it while the disk still counted as quick.
The simulation's stuck disk held up only syncs, and the note has none.

**The fix.** Every write of that task passes through one timed wrapper, and the time feeds [one rule](../0500-when-a-leader-gives-way.md) for handing over. The simulation has a frozen disk, which holds up every change.

**The test.** `a_leader_hands_over_at_whatever_moment_its_disk_freezes`, in `crates/consensus/src/simulation/leaders.rs`.

**The cost.** None.

**Independent check.** An independent tester stuck the leader's disk, and then its successor's too, in eight rounds on a real cluster. Each stuck up to 0.25 s after a batch, and the next batch came up to 1.5 s later. No batch waited over 0.3 s, and the catalog had the rows of all 64.
