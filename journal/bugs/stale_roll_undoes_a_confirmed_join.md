# A late roll call undid a confirmed join

**Found by** an independent tester of the operator's tools.

**How it showed.** A node moved to a new address, and `join` succeeded. Another gateway was held up in a roll call meanwhile, and then wrote the old address back. The running node was `down` until it was joined again.

**Cause.** A roll compared its greetings with the state from after them. So news that was newer than a greeting looked like something that the greeting should correct.

**Fix.** The entry now carries what the ledger had of each node before it was greeted, and changes a node only if that still holds. This also covers an entry that reaches the ledger late.
We did not use the positions that order drains and joins, because a roll would then void a drain beside it. A person's `join` that is overtaken is tried again, and never called done.

**Test.** `a_roll_that_a_silent_node_holds_up_does_not_undo_a_join` in `crates/cluster/tests/mishaps/cut_links.rs`.

**Cost.** A gateway that is behind may need a second roll to record a change.
