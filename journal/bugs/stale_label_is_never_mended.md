# A member's stale label was never mended

**Found by** an independent tester of the ledger.

**How it showed.** By reading. If a disk lost a write of the label under a running member, the member went on voting, and its folder was damaged at the next start.

**The cause.** The scrub checked only that the label was sound and of the right ledger.

**The fix.** It compares the label with the one that was last written.

**The test.** `a_label_that_has_gone_back_is_mended`, in `crates/consensus/src/simulation/folders.rs`.

**The cost.** None.
