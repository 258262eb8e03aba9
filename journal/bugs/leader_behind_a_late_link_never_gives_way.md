# A leader behind a late link never gave way

**Found by** an independent tester of the ledger.

**How it showed.** The delay on the leader's links grew to 1.5 s over 20 s. Every call was then refused, although the other four members reached each other at once.

**The cause.** Members judged each other by the gaps between heartbeats, and a steady delay leaves no gap.

**The fix.** There is [one rule](../0500-when-a-leader-gives-way.md) now: a slow leader hands over to a member that would commit much sooner.

**The test.** `one_member_whose_links_grow_late_slows_nobody`, in `crates/consensus/src/simulation/leaders.rs`.

**The cost.** Nothing is proposed during a handover, which takes about one and a half round trips of the late link.

**Independent check.** An independent tester let the links of a real leader grow late over 15 s, and then those of its successor too. With delays of 0.4 s and of 1.5 s, the lead moved each time. Five seconds later, batches took at most 0.03 s and queries 0.13 s, and every count was right.
