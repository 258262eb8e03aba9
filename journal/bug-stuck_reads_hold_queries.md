# A query waits for a node whose reads hang, as long as that node stores batches

**This bug is open.** No fix has been tried yet. It breaks P60 of [the promises](../docs/promises.md).

**How it shows.** The script `stuck_reads_hold_queries` showed it. The reads of one node of five hung, while its writes
still went to the disk. By itself, a search moved on to the other copies in a few seconds. Beside two small batches a
second, the same search timed out at 45 s.

**The likely cause.** Any call that a node finishes counts as progress (`Peer::watch`, in
`crates/protocol/src/peer.rs`). So a node that stores batches seems only busy, and a busy node is given a minute before
its work is sent elsewhere.

**Until it is fixed.** Stop the node whose disk is stuck. Queries then read the other copies.

**Its test** is [`stuck_reads_hold_queries.py`](../tests/known_issues/stuck_reads_hold_queries.py), which is expected to fail.
