# Reading the tail, and flushing it

The first two choices here were [later replaced](0220-nodes-flush-and-fetch-excerpts.md).

## The problem

[A group's](0120-groups-of-small-batches.md) log segment is on three nodes, is not cut into cells, and has no margin. Every query must still see its rows, and they must reach their cells before there are too many such segments.
Neither choice below was measured against its alternative. The figures are arithmetic for the camera's 26 MB of rows a second.

## A log segment is read as an ordinary slice

The plan had each node fetch the rows in and around its cells, derive margins, and keep one sorted run for each cell. None of that is needed for a right answer. A unit's right side may have more rows than it needs,
if it has none twice, so a unit simply names every log segment whose footprint is within the radius. Its left side is a range of keys, as always. The node fetches only the columns that the query reads,
into the cache that it has for other nodes' segments, which goes by names.

So there is no new cache to keep fresh, and no new call. The cost is one more slice for each nearby log segment, and that a node fetches all the rows of those columns.
Flushing after 5 s, 64 segments or 16 MiB keeps that small for a camera. Wide batches all over the sky would want the sorted runs.

A node that takes a visit straight from its sender fetches nothing. If the matched catalog has a tail nearby, the gateway finds those pairs after the commit.

## The gateway flushes

| who cuts the rows | what it costs |
|---|---|
| each cell's replicas, as in a merge | every node of a field fetches each whole log segment, with all 110 columns. That is up to 50 copies on 100 nodes, unless nodes learn to send ranges of rows |
| the steward | 105 MB/s through one gateway, where a small machine manages 45 to 75 |
| **each gateway, for what it wrote** | four more copies of each row through that gateway, and a segment in each cell for each gateway that flushes |

The last needs no new protocol. A flush is cut, placed, staged and renewed by the code for large batches, so it splits cells and uses stand-ins as they do.
Replicas do not compare checksums, because all get the same bytes. The ledger checks that as many home rows come as committed rows go, and keeps the log segments until the new ones have been seen.
If the gateways' links bind, keep a group's rows in memory until its flush, which saves one copy of the four.

The steward flushes what has waited three times too long, which covers a dead gateway and a restored back-up. A log segment that cannot be read is left out, so it holds up no other.

A back-up copies log segments as they are, with their numbering. So its files may hold rows of batches that were refused, which no restored store shows.

## The embedded store

It flushes and merges at the start of a batch, once in 32 entries. A background task would have hidden that wait, but the store's files would then change while no call is under way, as when a user copies the folder.
With 1,000 rows in each batch, the 1,500th took 17.7 ms of processor time, and one after reopening took 15.8. On 9d90355 it took 75 ms.

**The files that are replaced stay until the store is next opened alone.** Another process may be reading them, and a process cannot tell that it is alone without giving up its lock for a moment.
We first merged everything while running. That would have rewritten a bulk load several times with nothing deleted. So only the batch's own catalog is merged, only segments of up to 4 MiB, and never for a part of a load.
A store that stays open still takes some three to five times the space for its small batches, by estimate. To end that, give each process a lock file of its own, and move the fence only when no other is held.
