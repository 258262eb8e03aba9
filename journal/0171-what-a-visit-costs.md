# What a visit costs, and where the rest of it goes

## The problem

On a local cluster with TLS, 9d90355 spent 116 ms of processor time on a visit of 40,000 rows, and 61 ms on one of 100. A bare model of the same promises needs 21 and 2.1. The targets are 40 and 8.
`bench/visit_cost.py` measures this in every role. We profiled its nights with `perf`, on a machine that was busy with other work, so a figure for one function is more to be trusted than a total.

## The result

Both targets were missed. On a quiet machine, a large visit fell from 120 to 152 ms to 77 to 84, and a small one from 78 to 88 to 28 to 33. [Performance](0761-figures-from-before-0-5.md#on-one-machine) has every run.
Nearly all of that gain is the new ledger's. **The nodes are no cheaper than they were in 9d90355**, in spite of the changes below. Blocks, compression and flushes were added in between, and may have used up the gain.
The builds in between were not timed on the quiet machine, so that is a guess.

Our filter on the output dropped the full nights' own p50 and p99, so we have only [the means of their timed steps](0123-the-loads-at-full-length.md#the-nights-of-b5c105e). The stalls of seconds in four of the six nights were in storing, copying and committing. We took them for the shared disk's, but did not show it.

## A large visit

These are milliseconds for a visit of 40,000 rows, in the sender and the nodes together. There was one profile before the changes and one after.

| cost | before | after | change |
|---|--:|--:|---|
| keys, computed four times | 5.2 | | [vector instructions](0172-vector-instructions.md) |
| fingerprints, computed twice | 3.4 | | the same |
| narrowing rows for the wire | 2.8 | | the same, and a node passes on the bytes that came |
| those three together, which now share a name in a profile | 11.4 | 2.7 | |
| page faults | 19.5 | 12.7 | [huge pages](0170-huge-pages-and-threads.md) |
| switches of threads in nodes, as a count | 160 | 95 | a small delivery gets its keys and its audit on the thread that received it. The second cluster also kept its data in memory |

Passing on the bytes packs a visit's rows once instead of three times. The first node has already checked those bytes as a stranger's, and each copy still decodes them and works out its own keys.
We did not send the keys along. They now take 0.25 ms for each copy, and on real machines bytes are dearer than that. The copies would also have to wait for the first node's keys.

What is left is mostly the kernel's. Fresh pages for the page cache take 10 to 16 ms, and fresh pages for the processes 13. This virtual machine hands its free memory back to its host, so a fresh page is unusually dear.
Copying takes 5.5 ms, through TLS, HTTP/2, gRPC and the pack's writer. Sockets and waking threads take about 9, the ledger 6, the gateways 6.5, and the outlines of blocks 1.9.

## A small visit

No function takes more than 4% of a visit of 100 rows. About 150 switches of threads are spread evenly over the ledger, the gateways and the nodes, and the kernel has two fifths of the time.
The ledger alone takes 6 ms, so no change to the calls between servers could have met the target of 8.

## What we guessed wrong

- We expected fewer threads to matter, and [they did not](0170-huge-pages-and-threads.md#fewer-threads).
- We expected schemas to matter. With narrow rows, reading and writing them is about 0.2 ms of a visit. They were not profiled with 110 columns, and are not cached.
- We expected a new file for each staging to matter. Opening and syncing take 2.2 ms of a large visit's time in nodes, so stagings still make files.

## Not built

Calls between servers are still one gRPC stream each. HTTP/2 and gRPC themselves take about 1.3 ms of a small visit, and the rest of a call is system calls and waking, which plain frames would only reduce.
A node still opens its link to another when it first passes rows to it, so a cluster's first visits wait for TLS handshakes.

A match of a sparse field in an embedded store is no faster than it was. Of its 3.6 ms on the busy machine, 0.9 went on preparing it. Waking threads was the largest part of the rest, and the join itself was under 2%.
To beat a k-d tree in memory, such a query would have to be prepared and answered in one call, on its caller's thread.
