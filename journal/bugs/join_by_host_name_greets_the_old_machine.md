# A node that was replaced under its host name was never used

**Found by** an independent tester of the operator's tools.

**How it showed.** Each node in turn got a new machine, and its host name was pointed there while the old machine ran on. `join` and `health --check` passed every time, but spoke of the old machines. When those were taken away, every row was gone.

**Cause.** A link to a node was kept for as long as it worked. Only links to the ledger's members looked their names up again.

**Fix.** Links between servers use the same rule as those. A link's three connections share one look-up, and end together.
We thought of looking the name up only in `join`. But the manual asks for none if the address stays the same, and every other gateway and node has a link of its own.

**Test.** `the_sockets_of_a_link_end_once_its_host_name_leads_to_another_machine` in `crates/wire/src/socket.rs`. The tester's script needs a file of hosts of its own, and was run by hand.

**Independent check.** A tester replaced all five nodes under a live sender. Nothing was lost, but the sender went on delivering to a cloned node's old machine, whose copy was counted. Senders now follow the name too, which only the tester's script shows.

**Cost.** A server or a sender makes one look-up every five seconds for each node that it calls by a host name, and none for an IP address.
