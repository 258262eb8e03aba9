# A member's log grew for as long as nobody made a checkpoint

**Found by** a reviewer of the ledger, [by reading](../0079-what-a-member-may-be-made-to-hold.md).

**How it showed.** With no steward, or one whose checkpoints fail, gateways went on committing batches, and every member kept them all in memory.

**Cause.** Only the steward folds the log, and nothing waited for it.

**Fix.** Each gateway counts the entries since the newest checkpoint, whose position every answer of a member already gave. Beyond 512 MiB it refuses batches as overloaded. The steward folds at half of that, however large the state is.
We did not have the leader refuse. It cannot tell a batch from the entries that a new steward needs first, so it could shut out the one who would end the refusals.

**What is left.** Upkeep and changes such as a share are not refused, and the pieces of a checkpoint that failed stay until a later one succeeds.

**Test.** `batches_are_refused_while_nobody_folds_the_log_and_taken_once_another_gateway_has`, in `crates/cluster/tests/mishaps/upkeep.rs`, and `a_follower_knows_how_much_is_unfolded_whoever_has_folded`, in `crates/ledger/tests/logs`.

**Cost.** A lock for each entry that is read, and one for each commit. A state of over 256 MiB is folded more often than it was.
