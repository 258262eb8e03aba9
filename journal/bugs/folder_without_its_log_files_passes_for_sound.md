# A member's folder without its log files passed for a sound disk

**Found by** an independent tester of the ledger.

**How it showed.** While the ledger was down, `*.log` was deleted on three members. None said that it was damaged, and the ledger started by itself from the other two, without an acknowledged batch.

**The cause.** Each file names the one before it, and the label named the first. Nothing named the last. So the loss of the newest file, or of all, left a shorter log that looked whole.

**The fix.** The label names the last file too, and is written before anything in a new file is acknowledged. A folder whose records end in an earlier file is damaged.
The first idea was to compare the log with the slot that admitted the member, which the label has already. That would have missed the loss of only the newest file.

The number goes at the end of the label, where 5727d02d does not look. A label of 5727d02d is taken to promise one file, if its member has served, and is rewritten at the first save.

**The test.** `three_folders_that_have_lost_their_newest_files_keep_the_ledger_down`, in `crates/consensus/src/simulation/folders.rs`, and `a_folder_of_5727d02d_is_sound_only_with_its_log`.

**The cost.** One commit in every 4 MiB of the log waits for two more syncs. A last file that is cut short, but not to nothing, still looks like an old disk.

**Independent check.** A tester deleted, emptied and rotated the logs of three members and restarted them three times, once with --found, and in another run deleted only their newest used file. The ledger stayed down each time, and losing only an unused spare file cost no row.
