# Calls waited on a dead connection beside sound gateways

**Found by** an independent tester of the cluster's core.

**How it showed.** After a cut of 14 s had ended, or a router had forgotten its connections, reads and changes that picked that gateway waited until 25 s had passed. Ingests moved on.

**Cause.** The connection for pings is given up after six seconds and made anew. It then vouched for the connection for calls, which was still dead.

**Fix.** A ping now speaks only for its own connection. A gateway sends something by every connection each five seconds, so one that has had no sign of life for 7.5 to 10 s is in doubt.
While any is, the client treats that gateway as it treats one that is cut off from the ledger. Others are asked before it and as well as it, and no call to it is given up.

We set two other ideas aside on paper. To end the old connection once a new one works would undo [the fix for slow lines](slow_line_with_a_queue_is_taken_for_cut.md), where one lost packet stops an upload for as long.
To send the pings by the doubted connection would fail the queries of a gateway whose low-priority threads are starved.

**Test.** `tests/cluster/test_dead_connections.py`, and `a_link_is_in_doubt_from_a_missed_ping_until_that_socket_hears_again_or_ends` in `crates/wire/src/socket.rs`.

**Cost.** A comparison whenever a socket has to wait. A client that knows only one gateway still waits the 25 s.

**Independent check.** The old script passes, and no call failed with a timeout in 150 s of cut connections and killed processes.
