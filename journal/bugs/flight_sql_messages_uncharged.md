# One reader's unfinished messages of Flight SQL could fill a gateway

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `flight_sql_messages_uncharged` begins 1,500 messages of 4 MB, and ends none.

**The cause.** The meter was on the route of our own protocol only.

**The fix.** The door puts a meter on every call, before it is routed. The meter also charges a call whose handler is
not reading for what may pile up in the link.

**The test.** `test_unfinished_messages_of_flight_sql_do_not_fill_a_gateway` in `tests/sharing/test_gate.py`.

**The cost.** Each call of a client has one more task on the server.

**Independent check.** The script passes, with the gateway at 262 MiB after 1,500 calls. The test passed on 5aa71dc too, probably since memory that earlier tests had freed
hid the growth. It now also wants some of the calls to be refused, and fails there.
