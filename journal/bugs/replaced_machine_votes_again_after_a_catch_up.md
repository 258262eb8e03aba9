# A cold start counted a replaced machine, and lost a batch

**Found by** an independent tester of the ledger.

**How it showed.** One member was away while another's machine was replaced and the ledger was folded. It returned and caught up. In a later cold start the old machine answered at its address, and was counted.
With two more empty disks, an acknowledged batch was gone, and the true machine was the one that was refused.

**The cause.** `Log::restore` cleared its fields one by one, and forgot the index of changes of voters. The old changes were then applied over the newer base, which put the earlier machines back.

**The fix.** `restore` builds a new log, so no field can be forgotten. The stale changes were only in memory.

**The test.** `a_member_that_caught_up_from_a_checkpoint_knows_who_was_replaced_meanwhile`, in `crates/consensus/src/simulation/replacements.rs`.

**The cost.** None.

**Independent check.** A tester replaced two machines while a member was away, let it catch up after three folds, and brought both old machines into a cold start. Neither voted, and the true ones then served every acknowledged row.
