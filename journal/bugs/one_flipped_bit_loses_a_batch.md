# One flipped bit in a running member of the ledger hid a batch, which was then swept

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `one_flipped_bit_loses_a_batch.py` changed the revision that etcd keeps beside an entry. A new gateway passed over the entry, and as steward deleted its rows.

**The cause.** A gateway believed whichever member answered first. Checksums cover an entry's bytes, but not its place, its presence, the head or the manifest.

**The fix.** Nothing is believed until two members have said the same (`etcd/members.rs`). That holds for pages of entries, chunks, the manifest, pins and appends.

Tying each entry to the one before was considered. An appender does not know which entry that will be, so appends would have to take turns, at about 150 a second.
It would also leave older logs, the head and the manifest uncovered.

**The test.** `a_follower_reads_the_true_log_whatever_one_member_says`, in `crates/ledger/tests/logs/etcd_damage.rs`.

**The cost.** Every read, pin and append goes to two members at once, so the ledger does about twice the work, and a gateway must reach two members. A gateway now reads its own
entry back, which adds a round trip to a commit that follows its own. What etcd stores is unchanged.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. The script passes, and the test fails when the fix is taken out. `a_follower_reads_its_own_append_without_asking` was deleted with the shortcut that it tested. It was about speed, and the shortcut believed one member.
