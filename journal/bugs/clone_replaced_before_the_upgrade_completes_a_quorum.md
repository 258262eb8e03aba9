# An old disk counted as sound if 5727d02d had written its label

**Found by** an independent tester of the ledger, as a gap in [the fix for a replaced clone](replaced_clone_completes_a_cold_quorum.md).

**How it showed.** A member was replaced by a clone under 5727d02d, and all were then upgraded. The clone and two others acknowledged a batch, and those two lost their disks. The old machine answered in the cold start, and the ledger went on without the batch.

**The cause.** A label of 5727d02d does not say whether its member has asked for a later turn. All such labels were read as if it had, so none could be shown to be old.

**The fix.** Such a label is excused only if it has pledged itself to an epoch later than that of its last turn.

**The test.** `a_label_of_5727d02d_is_of_its_last_turn_unless_it_has_pledged_since`, in `crates/consensus/src/files/format.rs`, on a label that 5727d02d wrote.

**The cost.** If a member of 5727d02d was killed between its admission and its first vote, its disk counts as old until it has joined again. A cold start then waits for a person if two more disks are bad.

**What cannot be fixed.** An old disk that pledged itself under 5727d02d, in a cold start that came to nothing, looks like a sound one that did.
