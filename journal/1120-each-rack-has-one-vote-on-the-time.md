# Each rack has one vote on the time

## The problem

[The first design](0930-what-time-it-is.md) took the median of a gateway's clock and of the nine nodes that it had greeted last. Three scripts showed that one machine could win that vote:
by running six nodes, by being cut off with its own gateway, or by being slow while two nodes were silent. The simulation had missed all three, for its one wrong clock belonged to a single process.

## The options

None but the last was built.

| option | what goes wrong |
|---|---|
| Ask for more of the nine votes | One machine can still have most of them |
| The last answer from each rack | A few wrong machines in different racks are now and then the last of each, and one wrong stamp lasts for ever |
| A majority of all the racks for every stamp | With a rack and a node down, three of five are left, and a slow one among them would decide |
| **The median of the racks that have been heard, each by the median of its nodes** | It needs half of the racks. A retention asks for more: a time that most of all the racks have really shown |

The gateway's own clock has no vote, because its machine is in one of the racks. It is still used if it lies within the bounds that the votes give.
An answer lasts for a minute, and is moved on by the time that has passed. So a gateway that is cut off goes by what the others last said.

After that minute it knows no time. A batch without a stamp would count as older than it is, and so it is refused. Other entries go without a stamp, for an operator must still be able to drain a node or revoke a token.

## What the simulation found

The seeds from 490000 give a whole rack the wrong time, and cut it off often. Seed 490041 broke the first version of this fix. The wrong rack was the first to join a new cluster, and so was all of it.
Until a cluster has a version, only the entries that need a time now get one, and those wait for the cluster to be complete.

Seed 490209 drained a cluster until two racks were half of it. One of the two was slow, and the tie went to the earlier time. Now a tie leaves the time unknown, as long as some rack is silent.
With the demand for half of the racks taken out again, and answers kept for ten seconds as before, 12 of the first 40 seeds failed.

## What it does not cover

If every voter has been heard and half of them are wrong, the earlier time wins. One machine can do that only in a cluster of two machines.
