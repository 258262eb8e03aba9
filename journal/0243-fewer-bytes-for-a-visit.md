# Ids that the other end can work out are not sent, and what a visit still costs

## The problem

A small machine moves about 60 MB/s with its own core. So a byte on the link costs it about 16 ns, which is far more than any work on that byte. The slowest visits spent most of their time on the sender's link.

By our count, a row of the benchmark took about 28 bytes and a pair about 12. Most of that is the noise in positions, magnitudes and separations, which no coding can remove. Two parts were not noise.

- A row's place in its batch differs from its id by a constant, if the ids were given out in order. A block of numbers that differs from an earlier one by a constant is now sent as a reference to it.
- A pair's left id is one that the sender has just sent. The node now gives the step from one pair's row to the next, and the sender puts the ids back. This is done for 64-bit ids, whatever their values, unless the pairs are in no order.

Together they took a night from 100.1 to 93.2 MB for a million detections, over all links. The first should be about 6 of those 7, because rows cross three links and pairs only one; we did not run them apart.
The second matters in the bulge, where a row has two or three pairs. There we expect the two to take about a tenth off the sender's link.

Sending the right row's position in place of the separation would take 70 bits instead of 55, so we did not try it.

## What a visit still costs

**Both targets are still missed by far.** These are milliseconds of processor time, from three alternating runs of the nights of `bench/visit_cost.py`, with all the changes of 0240 to 0244.
The machine was very busy, the data was in memory, and both were incremental builds, so the figures are higher than [those of a quiet machine](0171-what-a-visit-costs.md). Every answer was right.
The earlier build was of a branch that already read single rows, and not the exact parent of the later one.

| | before | after | target |
|---|--:|--:|--:|
| 40,000 rows | 126, 119, 101 | 91, 93, 99 | 40 |
| of that, in nodes | 81, 77, 63 | 56, 57, 62 | |
| 100 rows, straight after those | 38, 42, 47 | 40, 42, 39 | 8 |

A cluster that is sent nothing at all takes 7.8 ms in the time of one visit, which is nearly the whole target for a small one. That was 10.3, in one run of each.
Idle servers now ask the kernel about memory once a second instead of ten times, and greetings travel in frames. The ledger's 2.8 ms are mostly the ticks and heartbeats that make an election quick.

## Not built

- **Appending to a log in place of small files.** On a real disk, with very many small orders, creating, writing and syncing files took 12% of the nodes' time, and a log would still have to write and sync.
  But sweeping, scrubbing and the checks for damage all take a pack to be a file. So a small visit still has 11 syncs, where the target is 8.
- **Fewer round trips.** By reading the code, a direct visit has six in turn: the route, the delivery, the copies, the handover, the proposal and Raft's own. The target is four. We did not measure them.
- **Keeping freed memory for longer.** With mimalloc's delay at a minute, a second night had 424 page faults for a visit in the nodes instead of 980, but took no less time. Most faults come from the peak of a run through the bulge.
- **A quicker embedded visit.** With its store in memory, the best of 20 visits of 40,000 rows took 14.9 ms: 4.2 for reading and sorting, 2.4 for staging, 2.5 for matching, and about 4 outside the timed steps.
  Three times the speed of the SciPy script would be 6 ms, with its syncs. That needs the match to run beside the staging and the commit, and every other step halved.
