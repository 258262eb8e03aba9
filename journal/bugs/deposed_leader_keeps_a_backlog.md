# A deposed leader kept a backlog that could never be committed

**Found by** an independent tester of the ledger.

**How it showed.** By reading, and then in the simulation. Nobody has seen it refuse a proposal.

**The cause.** A member counts the bytes since its oldest uncommitted entry, and a leader refuses more at 64 MiB. Entries that a later leader had overwritten stayed in that count until the log passed their index.

**The fix.** They are dropped from the count when they are overwritten.

**The test.** `what_a_deposed_leader_never_committed_leaves_it_no_backlog`, in `crates/consensus/src/simulation/leaders.rs`.

**The cost.** None.
