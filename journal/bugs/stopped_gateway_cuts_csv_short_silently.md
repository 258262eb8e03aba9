# Over HTTP/1.0, a gateway that was stopped in mid-answer gave a short table that looked whole

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `stopped_gateway_cuts_csv_short_silently.py` showed it. A CSV had status 200 and an orderly end after
a part of its rows. nginx speaks HTTP/1.0 to its upstream by default.

**Cause.** In HTTP/1.0 the end of the connection is the end of the body. The socket was told to reset only after an
error had been seen, which a process that is stopped or killed never does. A client that closed its sending half got a
short table in the same way.

**Fix.** Each socket is set to reset as soon as it is accepted, so the kernel does it however the process ends. Only a
conversation that ends between responses clears that (`web/src/port.rs`).

**Test.** `test_in_http_1_0_a_server_that_stops_or_a_client_that_half_closes_gets_a_reset` in
`tests/web/test_streaming.py`. Its neighbour shows that a whole answer still ends in order.

**Cost.** When a gateway stops, its idle connections are reset too, and a client that had not yet read the end of a
whole answer gets an error.

**Independent check.** Its script passes. SIGINT and SIGHUP with `Connection: keep-alive`, and a cancelled query, each
ended in a reset. Junk after the request, a half-close after a stray line, and a reader that waited 33 s each got the
whole table and an orderly end. TLS and a real nginx were not tried.

A second check was made later. The script still passes now that the port has its gate. Answers of 1.7 MB were read through a small buffer after a pause of 2 s and of 40 s,
over TLS, in HTTP/1.0 and in HTTP/1.1 with and without `Connection: close`. All six ended in order.
