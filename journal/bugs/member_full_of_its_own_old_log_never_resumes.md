# A member whose disk was full of its own old log stayed stopped

**Found by** an independent tester of the ledger.

**How it showed.** A burst of entries filled one small disk. The others then folded the ledger to a third of that, but the member did not vote again until it was restarted.

**The cause.** A member that cannot write drops entries unanswered. The leader so never learned that it was behind the base, and only the base lets it give up its files.

**The fix.** Answers to heartbeats now [say that a member cannot write](../0500-when-a-leader-gives-way.md). The leader sends its base to such a member if that is behind it.

**The test.** `a_disk_that_is_full_of_an_obsolete_log_is_freed_of_it`, in `crates/consensus/src/simulation/folders.rs`.

**The cost.** None. A member that is full, but not yet behind the base, waits for the next fold.

**Independent check.** An independent tester filled the small disks of two members in one burst, and one of them had been the leader. The other three took every batch. Once the ledger had been folded, both voted again without a restart.
