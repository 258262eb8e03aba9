# Nodes fetch excerpts of log segments, and do the flush themselves

## The problem

[Over four minutes](0123-the-loads-at-full-length.md), nodes fetched 887 rows for each batch of 55. On 100 small machines they fetched 2,411, and moved 442 kB for a batch of 22 kB.
There, all five gateways were full while the median node was 7% busy. [Both earlier choices](0121-reading-and-flushing-the-tail.md) had been made by arithmetic, and both were wrong.

- A node fetched every row of a log segment. A match reads six columns, but **a light curve reads all 110**, of every log segment in its cell, to return ten rows.
- A cell's request went to the node that held most of its rows, counting log segments whole. That could be a node with none of the cell's other segments, which it then fetched whole too.
- Each gateway flushed what it had written. A row went through the gateway's link three more times, and a cell got a small, uncompressed segment from each gateway every few seconds. Those were then merged.

## Excerpts

A node now asks for the rows of a log segment in some *areas*. An area is a cell, with a rim if it is for the right side of a match. For a search, the areas are a few small cells that cover the region.
The holder reads the keys, and touches no other column if no row is there. The planner also leaves out log segments whose footprints miss the region, and lets log segments choose the node only where a cell has nothing else.

| how a unit reads part of a segment | why, or why not |
|---|---|
| teach the join that some rows are missing | not built. Every kind of match would have to get that right |
| one sorted run for each cell, with its margin | not built. It must be kept fresh, and a light curve would still need all the cell's columns |
| send a search's units to the holders | not built. It adds calls on the gateway, which is what binds |
| **renumber the rows at the node's door** | the join sees a small, ordinary segment. Rows that are handed back get their first numbers again |

A match keeps its excerpts, in 64 MiB, and widens one when it needs another area. A search keeps nothing. Matches with motions, errors, no radius or a radius over 600" still take whole log segments on their right side.

## The flush

The gateway now only plans it. Each cell's three nodes fetch that cell's excerpts, most of which they hold already, and write one compressed segment. The gateway compares their checksums.
It asks them through the code that stages any batch, so a node that is down gets a stand-in, and the entry and its checks have not changed.

| who plans a flush | why, or why not |
|---|---|
| each gateway, for what it wrote | a cell still gets a segment from each gateway |
| the steward | not built. Replacing a steward takes 30 s, in which a camera writes more than the 512 MiB at which senders are slowed |
| one gateway for each connected set of footprints | not built. Two such sets can join while both are being flushed |
| **the writer of the oldest log segment in each 48th of the sky** | it needs no agreement. After 10 s with no flush the next writer tries, and after 15 s the steward |

The price is that a flush now needs the nodes to reach each other, as repair does. Three replicas still each compress the same rows. That is about 0.1 ms a batch after [0222](0222-cheaper-compression.md),
and it is what lets them check each other.

## What it gained

These two runs shared six starved cores at the same time, with `--batches-per-second 100 --seconds 120 --scale 0.2`, 8 light curves and 0.8 queries a second. Both fell so far behind that a few batches timed out,
and groups had only two batches. So only the counts mean anything. The new build had excerpts and the flush, and neither of the next two entries' changes. **The two were not measured apart.**

| for each batch | before | after |
|---|--:|--:|
| rows that nodes fetched for matches and searches | 175 | 25 |
| kB through nodes | 219 | 116 |
| calls to nodes | 4.2 | 3.5 |

[0221](0221-why-the-camera-decayed.md) has the run at full size.
