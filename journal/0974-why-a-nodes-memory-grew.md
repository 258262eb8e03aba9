# A node's memory grows with queries

## The problem

Under a camera, a node gained about 3 MiB a minute, and [no run had seen that end](0682-overload-on-one-machine.md). Gateways and members level off.

## The wrong guess

Two entries had blamed the directories of open packs, which took 28 kB for each segment of 110 columns. So we first mended those: a column is now decoded only when it is used, and a pack that has been idle for two to four minutes is closed.
**That did not stop the growth.** On five nodes, at 40 batches a second, what a node had allocated still rose from 11 MiB at five minutes to 26 at fifteen. The change stays, since those directories could reach 512 MiB, but we measured no gain from it.

## A second wrong guess

Resident memory hides a leak of this size, for it swings by 50 MiB with each flush. The allocator's own count does not. We then took the load apart.

| a node's allocated MiB | after 1 minute | after 3.5 |
|---|--:|--:|
| batches alone | 2.8 | 3.9 |
| with light curves | 3.2 | 5.0 |
| with those and the astronomers' queries | 3.7 | 8.7 |

So most of it comes with queries. A node keeps what a query has fetched from others, in case the next wants it too. Under a camera that is nearly all of log segments, which are flushed within seconds and never asked for again.
Its two caches let go of nothing until they were full, at about 190 MiB together. Now each item goes once it has been idle for two to four minutes.

**That did not stop the growth either.** The same load went from 12 MiB at five minutes to 29 at fifteen. Resident memory went from about 120 MiB to 140.
So it is either something that the queries keep using, such as the indexes of packs that a query of the whole catalog reads, or something that we have not thought of. The first has a limit of 512 MiB. The next step is a profile of the heap.

## Keeping freed memory for longer

On real machines, page faults were 13% of a node's processor time. With `MIMALLOC_PURGE_DELAY=15000`, and not 1,000, five local nodes had 392,000 faults in 210 s and not 569,000, and two gateways 85,000 and not 117,000.
Each process had 15 to 50 MiB more resident. That was one run of each, and a fault costs far less here than there, so the default has not changed.
