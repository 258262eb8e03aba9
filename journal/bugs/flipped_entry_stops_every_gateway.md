# One damaged entry on one member of the ledger stopped every gateway that started later

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `flipped_entry_stops_every_gateway.py` changed a byte of an entry in a running member. Gateways refused the entry, and asked the same member again for ever.

**The cause.** A member that had answered stayed the first choice, whatever its answer was worth.

**The fix.** A read goes on until two members agree, and those two become the first choice. See [the rule](one_flipped_bit_loses_a_batch.md).

**The test.** `a_follower_reads_the_true_log_whatever_one_member_says`, in `crates/ledger/tests/logs/etcd_damage.rs`.

**The cost.** Nothing more than that rule.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. The script passes, and the test fails when the fix is taken out.
