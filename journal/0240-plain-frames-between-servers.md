# Servers call each other in plain frames, on links that are opened ahead

## The problem

Every call between servers was a gRPC stream of its own. That means headers, data and trailers in each direction, several tasks, and two more copies of each parcel.
A cluster's first night also waited for its links: with 20 nodes and visits of very many cells, TLS handshakes took 6% of the nodes' processor time in the first ten seconds.

## The options

| option | what happened |
|---|---|
| One Flight exchange for each call | As it was. Senders still use it. |
| Lasting Flight streams that carry many calls | Not built. It needs our own numbering, cancelling and taking of turns, just as frames do, and keeps gRPC's copies. |
| Plain frames on the TLS connection | Chosen. |
| Plain frames for senders too | Not built. The gate's charges and limits, and all the hostile tests, are written for HTTP/2. A second way in for strangers would have needed all of that again, to save perhaps 3 ms of a large visit. |

A caller that shows one of the cluster's certificates speaks frames, and any other speaks gRPC, so there is no negotiation. A parcel is read straight into memory of its own size.
It is sent in frames of 128 KiB, and calls take turns. A call that is dropped stops its work at the other end, as it did before.

Two smaller changes came with this.

- rustls reads its socket 4 KiB at a time, which took 2.1 to 2.7 ms of a large visit in the nodes. A busy socket is now read 64 KiB at a time, for senders too.
- Each greeting names the node's neighbours in its pod, and the node opens a link to any that it lacks. So a node that restarts is linked again within seconds, and nobody has to remember who was told what.

A sender's first visit used to be relayed whatever its size. One of 30,000 rows or more now waits for its links, for at most as long as a small gateway would take to relay it. We did not time that.

## What it gained

This is the processor time of one ping over TLS, at both ends together. One program sent 3,000 in a row to one node, by each way in turn, on a busy machine.

| | microseconds |
|---|--:|
| Flight, as a sender | 211, 191, 200 |
| plain frames | 29, 31, 29 |

A sender's call also has its pass checked and is charged, which a server's never was. So this overstates the gain somewhat.

In whole visits the gain is small, and we could not tell it from the noise of a busy machine. HTTP/2 and gRPC were about 2 ms of a small visit's 44, and 2.9 ms of a large one's 137, in nodes and gateways together.
The number of times that threads went to sleep did not change: 44 in the nodes for a small visit before, and 46 after.

## What we guessed wrong

We took the waking of threads to be the transport's doing. It comes from the messages themselves, and from handing work to the threads that may wait for a disk.
Those hand-overs stay. If the thread that serves a connection touched a stuck disk, the node could no longer answer the pings that say so.

The first version said nothing until it was called. The test of every port's certificates then took the node for one that refuses its own gateways, so the node now sends one frame at once.
