# Calls wait on a dead connection beside sound gateways

**Found by** an independent tester of the cluster's core. It is **open**.

**How it shows.** After a cut of 14 s has ended, or a router has forgotten its connections, reads and changes that pick that gateway wait until 25 s have passed. Ingests move on.

**Cause.** The connection for pings is given up after six seconds and made anew. It then vouches for the connection for calls, which is still dead.

**Why it is not fixed.** To end the calls' connection with the pings' would undo [the fix for slow lines](bug-slow_line_with_a_queue_is_taken_for_cut.md). Ending it once a new ping connection works while it stays silent is left to try.

**Test.** `tests/known_issues/calls_wait_on_a_dead_connection.py`.
