# A flush splits no more than one of its visits would

## The problem

After 2,300 visits of one field, associating with `position="mean"` cost a cluster [about three times](0920-objects-that-move.md#what-it-costs) what it had after 20. The target is 1.5.

## Wrong guesses

- **Hidden states count towards a split.** Once they are sifted they do not, and neither do tombstones.
- **Reading the tombstones.** In a profile of visits 2,000 to 2,300 that was 3% of the nodes' and gateways' time. Sweeping was 22%, and scrubbing and merging 6% each.

## The cause

[A visit that is thin in a cell never splits it](0860-visits-do-not-split-cells.md). But a flush counted all its log segments as one batch, and 128 visits of 500 rows are not thin.
So when the detections passed `rows_per_cell`, the field went from one cell to four, and then to eight. Each flush and each sifting of the objects then made that many segments.
A run in which nothing could split showed that this was the cause.

A flush now counts one layer of its log segments: its rows in a cell, divided by the most log segments that lie over one place there. Many detectors side by side are still one layer, or a few.
The layers of objects' states hide each other, so only one of those counts towards the cell's total too.

## Sweeps rewrote packs that were about to die

A group's detections, states and tombstones share a pack. The states are flushed first, so a sweep often found a third of the pack dead, copied the rest to a new file, and deleted that at its next turn.
Writing those files was 6% of the profile. While visits come and the disk is under half full, a sweep now rewrites only packs that are 30 s older than the fence. We did not measure this change alone.

## What it costs

One sender visited 500 stars, about 16 times a second, on five nodes and two gateways. These are all the servers' processor milliseconds for a visit, idle work included.
The two runs of each build went side by side, once, on a full machine.

| | visits 20 to 120 | 320 to 1,000 | 2,000 to 2,300 | last over first | cells at the end |
|---|--:|--:|--:|--:|--:|
| optimised build, before | 26.1 | 33.3 | 49.8 | 1.91 | 8 |
| the same, with no splits allowed | 26.5 | 31.5 | 33.7 | 1.27 | 1 |
| quick build, before | 33.0 | 41.4 | 58.8 | 1.78 | 8 |
| **quick build, with both changes** | 32.2 | 41.6 | 50.8 | **1.58** | 2 |
| embedded, before | 17.6 | 19.9 | 19.6 | 1.11 | 3 |
| embedded, after | 17.1 | 18.9 | 18.6 | 1.09 | 3 |

**The cluster still just misses the target.** The first column ends before anything is swept, so it lacks costs that every later visit has. Against the second column, the ratio went from 1.42 to 1.22.
What is left is one split: a cell that is wider than a field still splits when it is full, and this field lies in two of the smaller ones. That cannot happen again, and a cluster of about 100 nodes begins with those cells.

The earlier entry compared with visits 20 to 39, which come before the first merge as well. That may be why its ratios are higher than ours, for the same code.
