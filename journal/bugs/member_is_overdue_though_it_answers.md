# A member that answered could become overdue

**Found by** an independent tester of the ledger.

**How it showed.** By reading, and then in the simulation. A member with a full disk waited beside a running quorum, and held the slowest of the others to be overdue.
With `--presume-lost-after`, a cold start could then have gone on without that one before its time was up.

**The cause.** Beside a quorum, the census ends as soon as three have answered, so the fourth seemed absent.

**The fix.** Only a complete census counts towards an absence.

**The test.** `a_member_that_is_only_the_last_to_answer_is_not_overdue`, in `crates/consensus/src/simulation/replacements.rs`.

**The cost.** The wait now begins no earlier than the loss of the quorum.
