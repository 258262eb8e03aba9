# Anyone who had ever been a sender could fill a node's memory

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
