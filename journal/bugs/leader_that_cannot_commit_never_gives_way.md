# A leader that could not commit never gave way

**Found by** an independent tester of the ledger.

**How it showed.** The leader's machine lost its links to two members, and then its disk, or that of one of the other two, failed. Nothing was committed until the leader was killed.

**The cause.** A leader handed over only if the others had committed what its own disk lacked. Here nothing was committed, and heartbeats went on, because they need no disk.

**The fix.** There is [one rule](../0500-when-a-leader-gives-way.md) now: a slow leader hands over to a member that would commit much sooner. In the tester's script, a batch was taken 3.8 s after the disk failed.

**The test.** `a_leader_that_reaches_no_quorum_of_working_disks_gives_way`, in `crates/consensus/src/simulation/leaders.rs`, with disks that are frozen, stuck, full or slow.

**The cost.** A few bytes in each of Raft's messages.

**Independent check.** An independent tester cut a real leader from two members, and then made the syncs of one of its two remaining followers wait. A batch was taken 6.1 s later. That was tried once.
