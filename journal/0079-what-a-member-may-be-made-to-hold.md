# Bounding a member's memory and disk

This closes findings 6, 8 and 9 of [the review](0077-the-review-of-the-ledger.md).

## The gateways' port

One connection could ask for 4,096 answers of 1 MiB and read none. The review suggested reserving each answer's size before the request is served.
But the largest possible answer is about 4 MiB and the usual one a few hundred bytes, so a budget of 256 MiB would have let in only 64 calls at once.

Instead a call takes 8 KiB and twice its request before the request is read. A larger answer takes its exact size when it is ready. If there is no room, it is
replaced by "lost", which a client already knows how to handle. A connection that stalls for ten seconds in the middle of a frame is closed, for it would otherwise keep its share for ever.
[The manual](../docs/operating/security.md#what-a-gateway-may-take-from-a-member) has the limits. With 24 gateways that asked for 2 GB and read nothing, a member's memory peaked at 321 MiB.
Eight such gateways can still deny the others large answers from one member, ten seconds at a time.

## A slow or stuck disk

A follower now drops entries while 32 MiB wait for its disk, and the leader sends them again. The library also keeps a note of every `Ready` until the disk catches up,
which was one for each heartbeat. So a member whose disk is stuck now takes its messages from the library without asking for a `Ready`. No test counts those notes.

A new file or label takes two syncs, and now has twice the time of one before the disk counts as stuck. A cold start ends on disks whose every sync takes 1.8 s.

## Mending

A mending that lacked room left its part of a copy behind at every try. It now deletes that part, and tries again after two seconds and not 250 ms.
We considered letting the member go on appending meanwhile. But `health` would then call it sound while its disk is known to be damaged, so it stops.

**Is mending from memory enough?** Yes, within what is promised. Every slot in memory was either checked against its chained checksum when it was read or copied, or came from the leader over TLS.
The files are never read to serve anything, so damage cannot spread. If the process dies before it has mended them, it is a damaged disk at its next start, and copies from the others.
Only faulty memory is not covered, and the guarantees exclude that.

**Is that memory bounded?** It is two checkpoints and the entries since the older, 64 MiB that a leader has yet to commit, and the budgets above. The steward folds the log whenever the entries outweigh the
last checkpoint, so the log is about four times the state. A member enforces no limit of its own: if gateways committed while none folded, its memory would grow as its disk does.

## Presuming members lost

Three members had to have `--presume-lost` on etcd, and one was enough here. Now a quorum must be willing again. A member that has been running counts as willing, as it did before,
because nobody restarted it to give it the flag. A process forgets its flag once it has served.
