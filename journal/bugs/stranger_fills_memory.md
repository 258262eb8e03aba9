# One connection with no credentials could take a node or a gateway past 4 GiB

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `stranger_fills_memory` opens millions of HTTP/2 streams on one connection, and reads none of the
refusals.

**The cause.** The gRPC server limited neither streams nor connections, and kept every refusal that it could not send.

**The fix.** `wire/door.rs` now runs the connections itself. One without a certificate may have 256 calls at once.
Credentials are checked as soon as a call's headers are in, and a connection that has had 64 refusals and has never
shown good credentials is closed. A user's calls are counted until their replies have left.

**The test.** `test_a_stranger_who_reads_no_refusal_is_hung_up_on` in `tests/sharing/test_gate.py`.

**The cost.** New limits: 256 calls on a client's connection, after which the client holds calls back, and 2,048 for all
users together. Clients send frames of 64 KiB and not 256. The cluster's own processes are not limited.

**Independent check.** The script passes, with both servers under 60 MiB. Its test failed on 5aa71dc. A stranger could still fill a server
with [frames of one byte](tiny_frames_fill_memory.md), which is now fixed.
