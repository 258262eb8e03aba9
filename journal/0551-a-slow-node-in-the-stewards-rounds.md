# A slow node in the steward's rounds

## The problem

[One slow disk](bugs/one_slow_disk_stops_merging_until_ingest_is_refused.md) nearly stopped merging everywhere. A merge needs all three of its nodes, so the cells of a slow node fall behind even if no other node waits for it.

## The options

Only the last was built.

| option | why not |
|---|---|
| End a round once most nodes have answered | That throws work away. With no stand-in, the slow node's cells would never be merged |
| Leave out a node that calls its disk slow | It says so only while one use has waited 2 s. Syncs of 1.5 s, or a slow link, do the same harm |
| Let rounds overlap | The slow node's cells still fall behind, so it needs stand-ins as well |
| **A pace for each node, and stand-ins for one that stays far slower than the others** | |

## The rule

An errand lags if it takes clearly over the 2 s that are aimed at, and four times as long for each byte as those of half the node's partners. A node that lags twice in a row is slow for a minute, for
a smaller errand did not help. Its merges, and the endangered segments that it was to get, go to stand-ins. Where there are none, it does them at its own pace.
Nodes that are all equally slow are all used as before.
