# A returning member deleted its log before it had a copy

**Found by** an independent tester of the ledger.

**How it showed.** A member was away while the ledger was folded, and was killed in the middle of its return. Its sound disk then held nothing.

**The cause.** A log that began from a new base was saved label first, which gave up the old files long before the checkpoint had come. A member that had only been paused or cut off did the same.

**The fix.** The old files stay as they are until the new log has its checkpoint in memory. Raft loses nothing by that, because all that comes before the checkpoint is committed already.
The new log is then written beside the old one, and its label last. A start ignores a new chain of files that never got its label.

If the disk has no room for both, the old log makes way, but only once the new one is whole in memory. Otherwise such a member [would stay stopped](member_full_of_its_own_old_log_never_resumes.md).

**The test.** `a_member_that_is_behind_a_checkpoint_keeps_its_log_at_every_step_of_catching_up`, in `crates/consensus/src/simulation/folders.rs`.

**The cost.** The checkpoint is written after it has come, and not while it comes.

**Independent check.** A reader found that `42a44db2` had made this test weaker, though its message speaks only of sharing code. To save time, it had dropped the 700 entries and the check of their contents. Both are back.
