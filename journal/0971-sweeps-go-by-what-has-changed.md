# Sweeps go by what has changed

## The problem

[Three jobs](0862-upkeep-goes-by-what-has-changed.md) still went through every segment. A sweep listed them all, and sent each node its whole list twice a minute. Rearranging weighed every cell from its segments.
And while any node was gone, each round of repair looked at all of them for those that were out of reach.

## The options for a sweep

| what a node is sent | |
|---|---|
| The segments to delete | A node also has garbage that the ledger never knew, from batches that failed. Only a list of what stays finds that. Not built |
| The changes to a list of the sweep's own | It would often have the same digest as the census's list, and a node forgets a list ten seconds after it has been built on. The two would keep taking each other's lists away. Not built |
| **The changes to the census's list, and the copies that are only kept for a while** | chosen |

A wrong list here deletes rows. So the node works out the digest of the whole list, and deletes nothing unless that is the steward's. After a restart it has no list, and skips the sweeps until the next census.
The census lists only what is on a node's present disk, but a node must also keep what it confirmed on an earlier one. The running totals say whether any such copy exists, and only then are all segments gone through.

A review then showed that the steward's digest came from the same comparisons as the list, so one change that the library missed would have deleted every copy of a segment.
**So the steward goes through all segments again,** to check each digest, and sends the whole list if one differs. The nodes and the links are still spared, but its own time is not. Having nodes name what they would delete would spare that too.

The field changed its type, so the protocol's number rose by two. A new field beside the old one would have been worse: a node that passed over it would have taken the changes for the whole list.

## The other two

Rearranging now keeps each cell's bytes from the same comparison of states, so it costs as much as there are cells. Repair reads which sets of disks are out of reach from the running totals.
[The run of ten years](0972-a-thousand-nodes-and-ten-years.md) has what a rearrangement now costs, and how much a sweep sends. We did not time the old ones beside them.

## What still goes through everything

A node looks at all its own files for a census and for a sweep. A drain goes through all segments while it waits to release its node, and so does a gateway that sweeps a node which the steward cannot reach.
