# A member stayed down after its read-only disk was repaired

**Found by** an independent tester of the ledger.

**How it showed.** It had started on the read-only disk, and the repair lost the last file of its log. It went on waiting for its disk to be writable.

**The cause.** A disk counted as writable only once that file had been synced, and damage was mended only on a disk that was writable.

**The fix.** If that sync shows the file to be missing or damaged, the member writes its whole log again from memory.

**The test.** `a_member_goes_on_though_the_repair_of_its_disk_took_its_last_file`, in `crates/consensus/src/simulation/folders.rs`.

**The cost.** None.

**Independent check.** An independent tester tried five other repairs. They emptied the last file, halved it, zeroed it, deleted every file of the log, and deleted the label too. The member voted again within 0.3 s each time, and no row was missing after the cold start that followed each.
