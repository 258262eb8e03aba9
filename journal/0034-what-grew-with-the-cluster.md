# What grew with the cluster

On a one-core gateway, whatever holds its threads or its link for 20 ms shows in the visits' p99. These are the
things that grew with the nodes or the segments. Times are from a fast, shared machine. Where a cost on a small
machine is given, it is worked out from 0.25 ms a call and 60 MB/s, and was not measured.

## Greetings

Every gateway greeted every node every second, all at once: about 94 ms of each second at 375 nodes. Now a gateway
greets about 32 a second, one by one, and besides those every node in doubt: silent, unseen, with another disk,
or with a connection that has closed. That last is how a restart is noticed, and the greeting opens all three again.

- The whole roll is still called at start-up, after being out of touch, and when a node is not as the ledger has it.
  One answer keeps a gateway in touch, but only the whole roll puts it back.
- Each gateway has an order of its own. With one order, the nodes that last heard how far the ledger is would be
  the last that another gateway asked.
- A machine that loses power closes no connection. If nothing calls it, a gateway notices at its turn: within 12 s
  at 375 nodes, and 32 s at 1,000.
- Nodes sent a keep-alive on each connection every 5 s, which a gateway answers 600 times a second at 1,000 nodes.
  It is now every 60 s.

The new timing made the simulation's seed 63 meet an older fault. A save under the name of an unfinished load was
told to try again, and did so until it timed out. It could not be told `Conflict`, which is final, because retracting
the load would have let an earlier attempt land. Such attempts are now void, and the save is refused at once.

## The steward

375 nodes and 30,000 cells, in a state with no rows behind it. Best of three, in milliseconds:

| | 100,000 segments | 300,000 | what was done |
|---|--:|--:|---|
| planning repairs, with none to make | 43 | 132 | 9 and 18: a cell's proper holders are worked out once |
| the same, with a rack lost | 70 | 231 | 53 and 142 |
| planning merges | 5 | 46 | nothing |
| looking for cells to move | 26 | 87 | it rests 100 times as long when it finds none, up to 15 s |
| listing each node's segments | 10 | 63 | moved off the visits' threads |
| health | 7 | 32 | the same |
| summing up catalogs | 1.5 | 14 | the same |
| expiring versions, on every gateway | 1.2 | 13 | under 0.1, unless a batch was retracted |
| applying a visit's commit | 0.04 | 0.06 | nothing |
| making a checkpoint | 15, for 5 MB | 51, for 15 MB | nothing |

Unchanged parts were up to twice as fast in the second run, so the gains are rough. I had expected planning to be
the trouble, but it was already on a thread that gives way. By size, the bursts on the wire matter more:

| burst | size | now |
|---|---|---|
| stock every 15 s, and a sweep every 30 | 17 MB each, for 300,000 segments | a few calls at a time, over about 2 s |
| errands to merge or copy | a call to every node | the same pacing |
| decisions, which every gateway must fetch before its next commit | up to 4,096 moves in an entry | about 512 segments in an entry, and 10,000 a second |
| a checkpoint | chunks of 256 KiB without a pause, which held up the round | 64 KiB, resting twice as long as each took, beside the rounds |

A node still looks at its files twice when it takes stock, for that closes a race with the scrub. It now does so on
a thread that gives way. Sending a digest in place of the list was not built: in a night most lists change.

## A thousand processes

[`bench.growth`](../bench/growth.py), with five gateways and five members of the ledger, all pinned and sharing 24
cores with other work. The sky has 5 million rows, and the night 500 visits in 18 s. Every night passed its check.

| nodes | 100 | 400 | 1,000 |
|---|--:|--:|--:|
| idle node: CPU ms a second | 1.8 | 0.8 | 0.6 |
| idle node: MiB, threads, files | 23, 8, 33 | 16, 8, 33 | 14, 8, 36 |
| idle gateway: CPU ms a second | 18 | 26 | 28 |
| idle gateway: MiB, files | 89, 323 | 166, 1,223 | 253, 3,023 |
| gateway: CPU ms a visit | 2.8 | 4.6 | 6.2 |
| member of the ledger: CPU ms a visit | 3.4 | 3.3 | 3.5 |
| p99 in ms: the night, and its second half | 172, 60 | 898, 76 | 1,380, 151 |

A node costs less in a larger cluster because it holds less of the same sky. There is no run from before these changes.

## What remains

- The first visits of a night are slow on a large cluster. In the one night that I read, on 300 nodes, the five
  slowest were among the first 32, and the two of those that went direct spent most of their time opening links.
- With huge pages, which are the default, an idle node had 39 MiB at 100 nodes and 95 at 400. The table is without.
- The whole sky in one piece made a gateway that shared its core call 400 nodes for each group of cells. Nodes then
  seemed overdue, and 47,000 segments had copies to let go.
- Expiring versions still walks every batch there has ever been.
