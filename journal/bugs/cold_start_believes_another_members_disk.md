# A member that was cloned from its neighbour stopped the ledger's cold start for ever

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `cold_start_believes_another_members_disk.py` copied one member's folder to another. Both started under one identity, so the three that started were no quorum.

**The cause.** Only the ledger's id in the log was checked, and not the member's.

**The fix.** The log's member must be the one that the database lists at this member's address. Otherwise the disk counts as damaged, and is replaced by a copy.

**The test.** `a_bad_sector_and_a_copy_of_another_members_disk_do_not_block_a_cold_start`, in `crates/launcher/tests/ledger_members/damage.rs`.

**The cost.** Nothing.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. The script passes, and the test fails when the fix is taken out.
