# Writing grpc:// for grpc+tls:// sent the token in the clear

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was found by reading. The examples in `--help` even had such urls.

**The cause.** The client sent its first call, with the token, before it could learn that the gateway wanted TLS.

**The fix.** No gateway listens beyond loopback without TLS, so the client refuses `grpc://` for any other address.

**The test.** `test_a_token_is_never_sent_to_another_machine_in_the_clear` in `tests/sharing/test_gate.py`.

**The cost.** A plain proxy on another machine can no longer be used. A tunnel that ends on loopback can.

**Independent check.** The fix was read, and its test passes, and fails on 5aa71dc. Nothing was found.
