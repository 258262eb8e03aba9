# A call over a slow but steady link was cut off

**Found by** an independent tester of the clients.

**How it showed.** At 100 kB a second, a search and an ingest of 12 MB each lost their connection after about half a minute, while bytes still flowed. They began again, and failed in the end.

**Cause.** Each end closed a connection whose HTTP/2 ping had had no reply for 20 s. The ping waited behind the megabytes that the same end had already written.

**Fix.** The socket now decides, in `wire/src/silence.rs`. A connection is given up after 25 s in which no byte has come and the other end has taken none of a backlog, as the kernel counts it. The gateway pings only so that a quiet connection carries something. Flight SQL shares that port. Both calls now finish at their first attempt, in 117 and 118 s.

We first counted any backlog. A paused client's query then never ended, because its kernel went on taking the small reports of progress, and a few bytes always waited for a delayed acknowledgement. `test_stopping.py` caught that, and a backlog must now have 16 KiB.

A relay that itself holds over 25 s of the link's data still looks like a paused client, which must be let go by then. A sender's connections to nodes keep the old rule, because a slow delivery is relayed instead.

**Test.** Those in [`silence.rs`](../../crates/wire/src/silence.rs), with real sockets and a paused clock. The first fails if taking bytes is not counted.

**Cost.** One timer for each connection, and one system call each time that it fires, which is every 2.5 s at a gateway.

**Independent check.** An independent tester slowed the tunnel to 40 kB a second, and left out `--relay-visits`. A search and an ingest of 6 MB ended well, after 137 and 135 s.
