# Anyone who had ever been a sender could fill a node's memory

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `pass_fills_node_memory` sends a node large messages that never end. The pass also went on working
after its user was revoked, and after `--relay-visits` was turned on.

**The cause.** A node gathered up to 1 GiB of each message, and charged nobody. All senders had the same pass, which
lasted as long as the secrets.

**The fix.** A pass is now its user's own (`security/passes.rs`), and a node meters senders' messages as a gateway does.
With each greeting a gateway tells the node whom it has revoked, and whether it gives out passes at all.

**The test.** `test_unfinished_messages_of_a_sender_do_not_fill_a_node`,
`test_revoking_a_user_voids_their_pass_and_no_other` and `test_no_pass_is_taken_where_gateways_relay_every_visit` in
`tests/sharing/test_gate.py`.

**The cost.** The greeting has a new field, and old passes are void. One message to a node may have 160 MiB, and a
larger order goes through a gateway. A node that has just started takes no pass until a gateway has greeted it.

**Independent check.** The script passes, with the node at 229 MiB. The first test failed on 5aa71dc. Two more holes were found, and their tests failed before these fixes:

- A node kept each gateway's word under its name, and all gateways that listen at `0.0.0.0:7100` have the same name. So one undid another's
  revocations, and its `--relay-visits`. Each now makes up a name when it starts, and what it said before a restart counts for one more minute.
  See `test_gateways_of_one_name_do_not_undo_each_others_revocations`.
- A node decoded a note of up to 160 MiB before it could refuse it, and a note can grow 24 times. A sender's may now have 8 MiB, and a visit with a longer
  one goes through a gateway. See `test_a_pass_does_not_get_a_long_note_or_schema_decoded`.
