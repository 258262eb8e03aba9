# The crowded night's stalls

## The problem

With a flood and a join beside the astronomers, the visits' p99 should be at most 1.5 times a quiet night's.
[One night in five](0036-small-queries-first.md) had 9.6, and I guessed at the first touch of memory.

It is not the first night that is bad. In three more runs on new machines, with sixteen nodes on one disk:

| a saved result's writes | quiet p99, ms | crowded p99, ms | joins in a night |
|---|---|---|---|
| hardly paced | 181, 217, 195 | 199, **3,059**, **6,097** | 25 to 39 |
| 10 MB/s on each node | 153, 153, 210 | **1,985**, 190, **1,164** | 8 to 17 |
| the same | 169, 182, 142 | 204, **2,126**, 221 | |

A bad night is as good as the others but for a few seconds, in which every step that syncs is slow, the ledger's too.

In the last run a separate program read and wrote 4 KiB in place, past the cache. In the bad night's stall even the read took 0.5 s,
and hundreds of threads were waiting for their writes. So **the virtual disk itself stalls.** It did so at 300 MB/s, having taken 700 in other
seconds. But it never did in a quiet night, so something that the crowd does sets it off, and I have not found what. The flood's scratch files, of
which 1.5 GB are made and deleted, are the next suspect. [They were not the cause](0049-three-causes-of-a-stall.md).

## What was changed

Writes used to rest as long as they took. That is no limit on a shared disk, which takes sixteen bursts at once, and it made
[small saves crawl](0038-what-a-starved-machine-showed.md). They are now paced by their size. The stalls were shorter with that, but
three nights prove little. The price is that a save goes at 10 MB/s on each node, however large the machine, for as long as
visits come more than once a second.

## On machines with disks of their own

The same command on 40 one-core machines had no stall, and missed both aims in another way.

| quiet p99, ms | crowded p99, ms | ratio | small queries, s |
|---|---|---|---|
| 120, 143, 141 | 252, 248, 279 | 1.98 | median 1.1, at worst 11 |

The time is spread over the calls to the five gateways, and the sender, which also ran the flood. A gateway's link there
moves 60 MB/s with its only core, and the flood fills it. Priorities of threads do not reach the network's queues. Small queries would need
connections of their own, as visits have, or large answers a limit on their share of the link. [That guess was wrong](0050-a-flood-fills-the-gateways-core.md).

## Wrong guesses

- The first touch of memory: two of the three first nights were good.
- The join's writes: cutting them to a third left the stalls.
- The file system's journal: this one has none.
