# One gateway's stuck disk makes other users' calls time out

**This bug is open.** No fix has been tried yet. It breaks P60 and P63 of [the promises](../docs/promises.md).

**How it shows.** The script `gateway_with_stuck_disk_hangs_calls` showed it. One gateway of five had a scratch disk
that stood still. Once an upload had spilled to that disk, other users' tiny statements that reached the same gateway
hung until their timeout. `health` said that the cluster was healthy. A second script, `stuck_disk_hangs_calls`, showed
the same for uploads of ten rows.

**The likely cause.** An upload is written to disk during its turn on a core (`crates/cluster/src/gateway/sorting.rs`),
so a write that hangs keeps the core from everybody else. Clients never leave a gateway that still answers pings
(`crates/protocol/src/peer.rs`).

**Until it is fixed.** Stop the gateway whose disk is stuck. Calls then go to the others.

**Its test** is [`gateway_with_stuck_disk_hangs_calls.py`](../tests/known_issues/gateway_with_stuck_disk_hangs_calls.py), which is expected to fail.
