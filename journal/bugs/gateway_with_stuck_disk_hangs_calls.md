# One gateway's stuck disk made calls time out, though other gateways were sound

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `gateway_with_stuck_disk_hangs_calls.py`, one gateway of five had a scratch disk that stood still. Once an
upload had spilled to that disk, other users' tiny statements that reached the same gateway hung until their timeout, and `health`
passed. `stuck_disk_hangs_calls.py` showed the same for uploads of ten rows, and for a save beside a stuck node.
That broke P60 and P63 of [the promises](../../tests/promises.md).

**The cause.** An upload is written to disk during its turn on a core, so a write that hung kept that turn. And a client never
left a gateway that still answered pings.

**The fix.** A gateway's answer to a ping now says how its disk is, by [the same rule as a node's](save_waits_for_one_stuck_disk.md).
The client makes the call on another gateway as well, and sends later ones elsewhere. No gateway knows of the others, so the client's `health` pings
each one in its URL. Once the disk has stood still for a minute, the gateway refuses at once any call that would have to spill.

**The test.** `test_uploads_leave_a_gateway_whose_disk_is_stuck`, in `tests/cluster/test_faulty_disks.py`, times out on `5aa71dc`.
Both scripts pass.

**The cost.** An upload may be sent twice. `health` takes a second if one of its gateways is silent, and says nothing of a gateway
that does not answer within that second. A Flight SQL driver or an HTTP client knows only one gateway, so a call of theirs that is already stuck there stays so until its timeout.

**Independent check.** Both scripts and the test pass. A gateway that waited for [the pages of its scratch files](mapped_pages_are_not_watched.md) was not watched either.
The same fix covers that, though only the node's case was run.
