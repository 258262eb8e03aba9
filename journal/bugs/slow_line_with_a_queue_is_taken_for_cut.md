# A slow line with a long queue was taken for a cut one

**Found by** an independent tester of the cluster's core.

**How it showed.** On a steady line of 2 Mbit/s, whose router queued 1,000 packets, a search of 17 MB failed with "does not answer" while its bytes were arriving. So did an ingest.

**Cause.** A call was given up after five seconds in which no ping was answered and no call ended. Its own bytes filled the router's queue, where a ping waited for six seconds.
[The earlier fix](steady_slow_link_is_cut_off.md) missed this because its test gave each connection a line of its own.

**Fix.** A link's sockets note when they last carried anything. If they do so well after a ping was due back, the line is known to be slow, and a call is given up only after 25 quiet seconds.
Five would not do, because a lost packet stops all bytes for a whole round trip. The next ping that is answered ends this. Other gateways are still asked as soon as before.

**Test.** `a_call_is_given_up_soon_after_a_cut_but_not_while_a_slow_line_carries_bytes` in `crates/protocol/src/peer.rs`. The tester's script needs a shaped line, and was run by hand.

**Cost.** Each read of a socket also reads the clock. A gateway that stops during a large upload may be given up after 25 s and not five.
