# The deep field's cost was in its number of segments

## The problem

One visit to a deep field took 38 s of processor time, to return 2 million rows. By arithmetic the floor is under a second: 115 MB over two links, 2 million pairs at 25 ns, and 8 columns of 11.5 million rows.

We expected to find the decoding of blocks, or the group's wasted attempt. The profile had neither. Its largest entries were the allocator, `memmove`, the look-up of file names and SipHash, and the join was under 1%.
The field's 2,300 visits are stored in two minutes, and merging gives way to visits. So a cell may have a segment for each visit, of about 125 rows. For each column of each, a node looked at the file twice,
and for each segment it ran the filter, sized the answer and built a batch.

## What was changed

- **A stack.** Up to 256 small slices are read with one call each, put end to end, and filtered and joined once. The rows are not sorted, so they are the side that probes.
  If a stack's pairs do not fit in the piece, its slices are joined one by one, and so nothing new can be handed back. Sorting them, as is done for small left slices, would cost about 40 ns a row more, and was not built.
- **A small segment's entries stay encoded** while its pack is open. Decoded, they were counted at 256 bytes a column. A node with 27,000 segments of 112 columns would need 774 MB, and open packs may have 512.
  They now take about 22 bytes. This is arithmetic: the full width did not fit on the machine.
- **A file is looked at once for a segment,** and not for each of its small or compressed columns. Those are copied and checked, so a second look proves nothing more.
- **A group does not begin a table that it could not hold,** judged by the longest light curves that it could have. See also [0232](0232-tables-that-outgrow-their-room.md).

## What it gained

The runs are `skyweave bench deep-field --local-nodes 10 --seed 123 --scale 0.1 --columns 60 --seconds 16 --batches-per-second 0.25`, once each. All 20 processes shared four cores of a machine whose load was over 100.
The times include whatever merging went on meanwhile, and the first run lasted four times as long, so it has more of that. How many segments were unmerged was not recorded. Every answer was right.

| for each visit | s on nodes | s on gateways | calls to nodes | the waits, s |
|---|--:|--:|--:|--:|
| with [single rows](0230-reading-single-rows.md) only | 43.7 | 4.7 | 4,726 | 31 to 54 |
| and stacks | 7.9 | 1.1 | 446 | 1.1 to 3.8 |
| and the other three changes | 9.5 | 1.2 | 398 | 2.1 to 3.7 |

**The last three changes showed no gain in time.** That run had 36 syncs for each visit against 703, so it had hardly any merging, and its build also has other changes of the same hour.
The largest node's memory fell from 490 to 219 MiB. A last run, with crowded cells merged beside visits, waited 2.1, 1.3, 1.0 and 1.1 s, at 8.5 s on the nodes with that merging.
The target of 1 s has not been tried on a machine with cores to spare.

With stacks, answering was 54% of all the servers' time, and two thirds of that was reading: a copy, a checksum and an array for each column of each segment.
To append the columns straight into one buffer would remove most of that. To merge such cells sooner would remove all of it.

Only all pairs within a radius are stacked. A nearest match, a match by errors or motions, and log segments are still joined one slice at a time.
