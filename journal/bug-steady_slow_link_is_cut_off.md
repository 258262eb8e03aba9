# A call over a slow but steady link is cut off

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the clients.

**How it shows.** At 100 kB a second, a search and an ingest of 12 MB each lose their connection after about half a minute, while bytes still flow. They begin again, and fail in the end. At 400 kB a second they succeed, and TAP succeeds at either rate.

**Cause.** By our reading of the code, each end closes a connection whose HTTP/2 ping has had no reply for 20 s, and the ping waits behind the megabytes that the same end has already written. Progress in sending does not count as life (`until_silent` in `wire/src/conversation.rs`, and `keep_alive_timeout` in `wire/src/link.rs`).

**Test.** [`steady_slow_link_is_cut_off.py`](../tests/known_issues/steady_slow_link_is_cut_off.py), which is expected to fail.
