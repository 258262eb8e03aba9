# Connections that sent one byte took all of a server's files, for ever

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `stalled_handshakes_never_end` and `idle_connections_take_all_files` open connections to the gRPC
ports and fall silent. Nodes could then store nothing. At the HTTP port, a dozen addresses could take every connection.

**The cause.** Only the first byte had a deadline, and nothing counted connections to the gRPC ports. The HTTP port
refused newcomers once it was full.

**The fix.** Every port now has the gate in `security/gate.rs`. A connection is a stranger until it shows credentials,
and at a gRPC port it has 30 s for that. When there are too many strangers, the address with the most loses its oldest.
Afterwards a connection counts against its user, so sharing an address costs nothing.

**The test.** `test_silent_strangers_cannot_take_a_servers_files`,
`test_a_connection_that_shows_no_credentials_is_closed_in_time` and `test_three_hundred_users_may_call_from_one_address`
in `tests/sharing/test_gate.py`, and `test_no_few_addresses_can_take_every_connection` in `tests/web/test_access.py`.
The last replaces a test that expected one address's 513th connection to be refused.

**The cost.** New limits, listed in docs/operating/security.md: 1,024 strangers and 4,096 users' connections at a port. Anonymous
readers stay strangers, so a flood from their own address can end their downloads.

**Independent check.** Both scripts pass, and the first test failed on 5aa71dc. The limit of a dozen addresses at the HTTP port (L27) is covered by
the last test. `test_a_gateway_that_starts_gets_into_ports_that_are_full_of_strangers` was added, to show that the cluster's own new
connections get in too. Handshakes that are begun in bulk [held up the ledger](greetings_hold_up_the_ledger.md), which is now fixed.

**A changed test.** `test_three_hundred_users_may_call_from_one_address` now opens its connections fifty at a time, since a stranger may stay for only 30 s. An independent check found it as strict as before.
There are still 900 strangers from one address at once, and each must be answered. It passed ten times on a busy machine.
