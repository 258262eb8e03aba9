# Millions of small segments

## The problem

[The audit on real machines](0048-the-final-audit.md) failed twice, with gateways swamped and repair at a standstill. Its load is hard in one way:
visits of a few thousand rows fall on three small patches, nearly all are retracted again, and hundreds of small catalogs come and go.
Retracted rows are kept, so the patches split into some 3,000 cells, and each visit leaves a segment in every one that it touches.

The same load on one busy machine made 627,000 segments in seven minutes. A steward's round then took 20 s even with no load, and merged about a hundred times.

## What each cost, and what was done

| what grew with the segments | why | now |
|---|---|---|
| `health` | each asking sent every segment's name to its three nodes, at 20 bytes each | names go by staging, at about 2 bytes, and [askers share a count](../crates/gateway/src/service/admin/tally.rs) |
| a round | it waited for a census and a sweep, of the same size | sweeps have a loop of their own, and both rest by what they cost |
| repair | it went by cell, so each segment took a file and a sync, and it planned for all at once | it goes by staging, 65,536 at a time |
| merging | it stopped for urgent repair, rested two thirds of the time, and wrote 10 MB/s | it goes on. A node with 20,000 waiting neither rests nor is paced |
| a hot patch | it stayed on its first nodes, for cells moved only in a calm that never came | bytes are evened out while merging is behind |
| retractions | each slice listed them one by one | they are named in stretches, and a segment within one is skipped |
| a wide match | each left segment named, opened and filtered all the right ones again | [once for the cell](../crates/query/src/answer/searched.rs) |

## On real machines

Each row is one run, on 30 one-core machines. The first two rows' scripts were lost, so the others repeat what was recorded of them. Changes came in groups, and were not measured apart.

| commit | adds | segments after 480 s | a rack and a node healed in | patient calls that timed out | core-hours |
|---|---|--:|---|---|--:|
| `21dc8f1` | | | 636 s, at 450,000 | 111 | |
| `0eb1081` | | | not in 679 s, at 840,000 | 187 | 19 |
| `2e57d30` | the first three rows, and merging during repair | 537,000 | 229 s, at 1,210,000 | 6 | 18 |
| `0dae7d1` | most of the next three | 358,000 | ended before it | 1 | 8 |
| `8f72033` | the rest, and another Flight client | about 330,000 | **120 s**, at about 700,000 | 3 | 27 |

**The last run still failed.** It was the only one to go on to ten more wipes and roll-backs, seven of which met a cluster that had not healed from the one before.
Two matches at 20" timed out, after 874 and 1,444 s of load, and so did one stream that the checker excuses. Health was not seen for 540 s, where 300 are allowed after a watch.
Segments reached 2.25 million, and fell only when the load ended. `health` then took 11 s. No answer was wrong.

## What would end it

Merging is a race with the making of segments, and every fix above only runs it faster. A small batch should not be cut so finely in the first place.
Queries already read a segment of a cell that has split. So a batch could be cut for the largest cells whose parts have the same nodes, and divided once merging has
made it large. Dropped catalogs could be joined up the same way. Failing that, ingest must be slowed when merging is far behind. Neither is built.

## Tests that were wrong

Each change was checked by someone who had not made it.

- The audit's Flight client began a statement again on the next gateway, so that no attempt had more than 9 of the call's 60 s. The timeouts of `2e57d30`
  and `0dae7d1` were all of that kind, and nobody knows whether they would have ended in time. It now lets earlier attempts go on.
- Once wide matches were faster, the audit's flood was simply served, and met no refusal. It is four times as large.

## Wrong guesses

- That merging could bound the segments. Many are of small or dropped catalogs, with too few in a cell to merge.
- That one machine would do for a rehearsal. It healed in 89 s after the first changes, and showed nothing of the hot nodes.
- That relief in haste could scatter busy cells too. A review showed that a parent's undivided rows count as each child's traffic, so it would have split for ever.
- That one raise of the protocol's number would do for two changes. Between them, an older node would have misread a sweep's short list, and deleted what it should keep. A review caught that too.
