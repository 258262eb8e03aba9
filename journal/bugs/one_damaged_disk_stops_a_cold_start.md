# One damaged disk of five stopped the ledger's cold start for ever

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `one_damaged_disk_stops_a_cold_start.py` gave one member a bad sector, or flipped a bit in the kind of a record of its log. That member exited at every start, and the others waited for it.

**The cause.** A failed read was taken to say nothing of the disk. And no checksum covers a record's kind, so a record could pass for another.

**The fix.** An error of the device counts as damage. The member looks again every three seconds until its disk is replaced, in case the error passes.
Each record must be in a place where its kind can be, and an entry and a state are told apart by their contents.

**The test.** `a_bad_sector_and_a_copy_of_another_members_disk_do_not_block_a_cold_start`, `a_cold_start_goes_on_when_disks_that_failed_can_be_read_again` and `a_record_of_the_log_that_passes_for_another_kind_is_damage`, in `crates/launcher/tests/ledger_members/damage.rs`.

**The cost.** A disk that fails only for a moment counts as one of the two that may be damaged.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. All three of its cases pass. The second and third tests fail when the retry and the check of places are taken out. An older test demanded that a read error never count as damage, which is the bug. It now asks the same of a file that cannot be opened.
