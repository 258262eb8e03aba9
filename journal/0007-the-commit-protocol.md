# The commit protocol

The registers and the publishing entry described here have since gone: see [0014](0014-the-steward.md).

## The problem

A visit touches dozens of cells on dozens of nodes, and must appear on all of them or none, while any
of them, the gateway or the sender may die at any moment. Thirty arrive a second, at many gateways.

## The protocol

1. The gateway sorts and cuts the batch, and stages the segments under a fresh random name.
2. When each segment is on disks that survive a rack and one more node, it proposes one ledger entry.
   The entry claims the batch's key and expects the catalog to be the one that it was cut for.
3. It reads the log up to that entry, and matches the batch at that version.

Nodes take no part in the decision. They never learn whether a segment is visible: a query names the
segments that it wants.

## What was expected to be needed, and is not

| check | why it went |
|---|---|
| "the tiling still fits" | A tiling is only refined, and a segment serves every descendant of its cell. Two batches that split cells at once are both right. Moving cells will need more |
| a fencing key for each gateway | Each test in the ledger's transaction fails for ever once it has failed, so the first answer settles every copy in flight (0008). Collecting the staging of a *dead* gateway will still need a fence |
| pinning a version before staging | The commit checks everything again, so a stale view costs at worst one wasted staging. That takes a ledger write off every visit |
| a second match when a commit came in between | The match follows the commit, so there is nothing to redo |

The last is a choice for simplicity, not speed. Matching while the rows are being staged would take
the match off the critical path; 0011 has what that phase costs.

## Who knows that an ingest failed

`Unavailable` promises that the batch will never appear, so somebody must know that.

- The first design gave the gateway the timeout and waited for its verdict. That fails in the one case
  that matters, a gateway that is silent.
- Now the client knows by itself. A gateway commits only a table whose closing message it has read.
  The client lets that message through a gate, and on giving up shuts the gate first. If no attempt
  got through without a verdict, the batch cannot commit. Otherwise the outcome is unknown.
- That was still wrong, as an audit showed eleven times. It is true of the *call*, but someone who sends a
  key again to settle a doubt reads it as true of the *batch*. So for a caller's own key the client now
  says `Unavailable` only if it has no earlier doubt about that key and the ledger has just been seen not
  to have it.

The same gate makes it safe to race a silent gateway with another: both send one key, and the ledger
takes the first.

## Bulk loads

Each loader stages its part and records it under the load's key, invisibly. Whoever sees the last part
proposes one small entry that publishes them all. A loader that is run again finds its part, checks
its fingerprint and sends nothing to the nodes. A part is the unit of resuming, so a large load should
have many.

The list of a large batch's segments is kept in the ledger itself, in chunks, rather than as a file on
the nodes. At about 40 bytes a segment that is 2 MB for 50,000, and a gateway can then start from the
ledger alone. It will not do for hundreds of parts that each cover the whole sky: see 0010.

## A refusal that was no verdict

An audit held up one attempt at a visit, whose matched catalog did not exist. The next attempts were told `NotFound`. Then the
catalog was created, the first attempt arrived, and it committed: nine times in nine.

Saying `OutcomeUnknown` instead would have been true, but nothing could then settle it while the catalog was absent. So an
attempt is void if a catalog that it is matched with is newer than the version that its sender knew, just as after a drop.
The price is one more attempt, by way of a gateway, for a connection that has heard nothing since that catalog was created.
