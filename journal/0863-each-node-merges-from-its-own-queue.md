# Each node merges from its own queue

## The problem

The whole cluster merged 3,000 to 5,000 segments a second, however large it was, and the night of 1,000 machines makes about 11,600. There were four causes.

1. A round planned from every segment.
2. It had at most 2,048 merges, and waited for its slowest node before it entered any of them.
3. It then entered 10,000 names a second, and only then did the next round begin. The nodes were idle meanwhile.
4. An errand that outlasted the steward's patience lost all its work. That is likeliest at a peak, when merges give way to visits.

## The design

Planning, the nodes' work and entering now go on side by side.

- **A queue of cells** is fed by [what has changed](0862-upkeep-goes-by-what-has-changed.md), and by cells that split. A cell leaves it once it needs nothing. The fullest cells come first, and each second of waiting counts as one more segment, so a lone division or purge cannot wait for ever behind a flood.
- **Each node has a queue of rewrites.** A plan fills it up to the size of one errand. The node is sent all of it as soon as its last errand ends. A rewrite is entered when its own three nodes have answered.
- **A node ends an errand after two seconds of work** with what it has made, and is sent the rest again. The other two nodes' results are kept meanwhile.
- **Merges still give way to visits.** A cell with 24 segments that has waited for five minutes is merged without rests, as crowded cells already were.
- **Entries may name 10,000 segments a second for each pod,** up to four pods. Every gateway applies every name, at about 1.5 µs, so more would take too much of their cores.

| who waits for whom | |
|---|---|
| A round for each pod | It is the smallest change, but a slow node still holds up twenty, and a cluster of under 40 nodes has one pod. Cells that lie across pods need a rule of their own. Not built |
| Plan a cell only when its three nodes are all idle | Once the nodes are out of step that is seldom so, and errands shrink to a few cells. Not built |
| **A queue for each node** | chosen |

## What it gained

Four batches left 61,000 segments in 15,300 cells, and we timed their merging. These are single runs on four cores of a busy machine, with our crates at the lowest level of optimisation.

| | segments a second, before | after | the steward's processor seconds, before | after |
|---|--:|--:|--:|--:|
| 20 nodes | 3,500 | 4,600 | 2.6 | 2.3 |
| 100 nodes | 3,200 | 6,200 | 4.0 | 2.5 |
| 20 nodes, beside a million other segments | 1,900 | **5,400** | 13.4 | **1.8** |

A million other segments now cost nothing that we can measure, which is the queue of cells by itself. The rows without them show the nodes' queues and the pace together.

**We expected 100 nodes to merge three times as fast as 20, and they were 1.35 times as fast.** That run used 18 processor seconds in its 10, on four cores that it shared with other work, and about two of those seconds passed before the cells counted as settled.
So it probably measures the machine. The pace of entries allows 27,000 such segments a second, but we have not shown that rate.

With one of twelve nodes taking 14 s for each errand, every cell that it does not hold is merged within 10 s. That is now a test.
