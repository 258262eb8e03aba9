# A damaged member of the ledger acknowledged batches that the other four had refused

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `flipped_bit_at_cold_start_loses_later_batches.py` lowered one member's note of the last entry applied. It applied some entries twice, so its revisions ran ahead, and the batches that it acknowledged were gone when it restarted.

**The cause.** Each member decides from its own database whether a transaction's tests hold, and an append believed the first answer.

**The fix.** An append is sent to two members, and succeeds only when two name the same position for it. See [the rule](one_flipped_bit_loses_a_batch.md).
A cold start still passes such a disk, since members' notes rightly differ. The member is outvoted until its next restart replaces its database.

**The test.** `an_append_is_acknowledged_only_if_two_members_have_it_at_one_position`, in `crates/ledger/tests/logs/etcd_damage.rs`.

**The cost.** Each append passes through consensus twice, side by side, and takes effect once.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. The script passes, and the test fails when the fix is taken out. That test only imitates the damage, so `a_member_that_starts_cold_and_applies_entries_twice_is_outvoted`, in `crates/launcher/tests/ledger_members/damage.rs`, now does it to a real database. It too fails without the fix.
