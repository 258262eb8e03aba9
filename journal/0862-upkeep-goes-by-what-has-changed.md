# Upkeep goes by what has changed

## The problem

Several regular jobs went through every segment of the ledger: each gateway's count of small segments, the steward's plans for merging and for repair, the census, and `health`.
Each loop rests in proportion to its work, so an old store did not make them busier without bound. It made them slower. At a million segments, a round of merging cost the steward a second before it merged anything.

## The options

| how to know what has changed | |
|---|---|
| Counters and a list of changed cells in the ledger's index | Every gateway would pay for them while it applies an entry, which is on a visit's path. Each reader of the list would need a cursor, and somebody would have to trim it. Not built |
| A stream of events out of `State::judge` | Segments change in a dozen places, and one that forgot to tell would leave a wrong count for ever. A checkpoint has no events. Not built |
| **Compare the state with the one that the reader last saw** | chosen |

The state's maps are persistent trees, so two states share every node that no entry has touched, and the library's comparison passes over those. Its cost is that of the changes. It cannot miss one, it works in both directions,
and it needs no new field, entry or format. A reader that starts from the empty state gets the full count from the same code. After a checkpoint has been read nothing is shared, and one comparison goes through everything.

Four things use it.

- **The inventory** has each catalog's small segments by cell, and the segments and rows of each set of disks. The debt and `health` are sums over those. If some disk lacks a segment or cannot merge one, `health` still goes through all of them.
- **The census** sends a node the changes to the list that it last sent, with the digests of both lists. The node keeps the list, and looks at its disk for all of it, just as before. If it has forgotten the list, or a digest differs, it is sent the whole one.
  We thought of having the node only count its losses. That would be cheaper still, but a disk that was swapped or wrongly swept would pass, and the census is there for what nobody foresaw.
- **Repair** looks again at what was amiss last time, and at what has changed. It goes through everything only when a node falls silent or returns, lacks something new, or gains or loses a cell.
- **Merging** has [a queue of cells](0863-each-node-merges-from-its-own-queue.md).

## What it gained

These are single runs on 20 local nodes and four cores of a busy machine, with our crates at the lowest level of optimisation. Seventy small catalogs on a finely cut patch made the segments.

| | 15,500 segments, before | after | 1.05 million, before | after |
|---|--:|--:|--:|--:|
| `health`, the gateway's ms | 23 | 15 | 595 | **30** |
| `health`, the ms of all nodes | 43 | 41 | 1,026 | 871 |
| an idle gateway, ms/s | 24 | 25 | 70 | **23** |
| the idle steward, ms/s | 52 | 39 | 191 | **47** |
| a gateway's MiB | | | 433 | 488 |
| the steward's MiB | | | 398 | 527 |

The idle figures come from the inventory and repair together, and that of `health` from the inventory and the census together. We did not separate them further.
The price is memory, for the counts by cell and for the parts of older states that readers still hold. The two figures for memory include what the allocator had not yet given back.

## What still goes through everything

- A node looks at all its own files for a census. That grows with its disk, and not with the cluster.
- A sweep lists every segment, and rests 50 times as long as that took. It could use the census's lists, but it also names retired copies, and a wrong list there deletes rows.
- Rearranging weighs every cell from its segments, at most every 15 s while it finds nothing to do.
- A gateway's first `health` in ten minutes lists everything once.
