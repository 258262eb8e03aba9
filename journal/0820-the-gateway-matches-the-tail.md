# The gateway matches the tail

## The problem

A camera's batch is matched with the earlier detections of its own catalog, and with that catalog's objects. The latest of both are in log segments, which lie on other nodes than those of the field's cells.
Each node that answered for a cell therefore fetched an excerpt of every log segment near that cell. A cell may be 3.7 degrees wide, so that was every log segment of the field, for every group.

On 47 machines this is what kept a collapse going ([0770](0770-where-the-time-goes.md)). An answered batch made 8 calls for rows against 0.4 when all was well, and fetched 440 to 570 rows against 81.
It also tied log segments to their cells' nodes, for placed anywhere else they would all have had to be fetched. So one field's logs, matches and flushes fell on the same few machines.

## The rule

The right side of a match can be divided into any parts that share no row. Each part is searched where it is, as if it were the whole catalog, and the answers meet.
We had this already for wide matches, whose parts are cells. Now the log segments are one more part, and the gateway searches that.

- **Which log segments.** Those whose footprints are within reach of the group's rows, found from the rows' own cells of order 7. The tiling's cell plays no part, so a backlog elsewhere in the field costs nothing.
- **The memory** is a cache of 64 MiB, by least recent use. A gateway puts in its own log segment when that is staged, with the columns that the group's own tables would read. It fetches another gateway's once.
- **What does not fit** goes to the nodes, which fetch excerpts as before. That is a log segment of which over 4 MiB would be read, or the oldest ones once a match has 16 MiB. No match is refused or slowed by a full cache.
- **Objects** use the same search. Their candidates are found in `write/candidates.rs` and nowhere else.
- **A batch with no group** becomes a group of one if it has three tables or more, or a log segment is near. Its rows are first read from the nodes. That replaced the second short cut, which left the rows where they were and so could not use the gateway's tail.

## Options

| option | why not |
|---|---|
| The gateway sends its cached rows to the node, with the request | Nothing has to meet, so it is exact for every kind of match. But the same rows travel again for each visit, and a node's cache of excerpts already did better |
| Nodes return candidate rows, and the gateway makes the whole match again | A nearest match at 30" in the plane would return all the rows within 30", and not three |
| The log's holders match it | One call for each set of holders, for each group, for as long as the log is in the tail |
| `quick_cache`, as the nodes use | It protects what has been read twice. Here that is mostly logs that have since been flushed, while a new one would have to prove itself first. We reasoned this and did not measure it |
| **Parts that meet** | Chosen. `Task::meet` already decided nearest, mutual and unmatched rows, and ties |

**Probabilities are the exception.** They need all of a row's candidates, and a count of the rows around it, in one place. A match with a prior goes whole to the nodes after the commit, and they fetch any log segments that it needs.
So do batches of over 20,000 rows, and tables that are too large for a group.

## What it gained, and what it cost

These are `skyweave bench camera --scale 0.1 --batches-per-second 300` without readers, on six nodes and five gateways that shared four cores of a machine that was far overloaded. Every answer was right.
Trust the counts. This change and [the head start](0821-a-head-start-for-a-groups-matches.md) were built together, for they are the same division, so the table has both.

| two runs each, alternately | before | after |
|---|--:|--:|
| rows that nodes fetched to match, for a batch | 18, 13 | 0, 0 |
| the same in a run with readers that fell behind | 226 | 18, with the readers' |
| log segments that a gateway fetched, for a group | | 5.2, 5.1 |
| nodes' ms for a group | 19.7, 18.2 | 12.4, 11.1 |
| gateways' ms for a group | 22.8, 21.7 | 21.5, 21.1 |
| kB on the nodes' links, for a batch | 93, 89 | 113, 103 |

Six nodes flatter the old way, because nearly every node then holds the logs of its own cells. Those figures also include a change to how copies are passed on.

## Wrong guesses

- **I expected a gateway to fetch few log segments.** It fetches most of its neighbours'. Footprints are half a degree wide, and a detector at the edge of a patch goes to one gateway or the other by its first row. That seems to cost 14 to 20 kB for a batch.
  Finer footprints would not help much, because those detectors really do overlap from one visit to the next.
- **Groups became smaller,** from 5.9 batches to 4.7. A group that ends sooner lets the next one leave sooner. That undid the gain for a batch, and is for the gathering to mend.
- **The first version built an index of the nearby log segments for each search,** so that the usual planner could be run on it. That and the planning were 3.5% of a gateway's time. Units are now made straight from the list.
- **The join worked out the version of every row of a log segment,** even when all were shown, because a tuple's two halves are both evaluated. That was 1% of a gateway's time, and nodes decoded the same column in vain.
