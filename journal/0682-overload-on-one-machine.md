# Overload, tried again on one machine

## The question

Earlier rounds left open that starved members lose their leader, that queries starve under a flood, and that a camera's memory may grow without end. We tried each on `63fd3307`.
The machine had 32 cores and a load average of 70 to 190 from other work, and each trial ran once. So the waits show only large effects.

## Starved members

All five members were paused at random, each by itself, while one client sent a batch and counted the rows, again and again for a minute. A call had 30 s.

| longest pause | time to run between pauses | calls | failed | longest, s | the same for `5727d02d` |
|--:|--:|--:|--:|--:|---|
| 0.3 s | 20 ms | 80 | 0 | 1.9 | 126, 0, 1.1 |
| 0.7 s | 30 ms | 25 | 0 | 4.4 | 49, 0, 2.8 |
| 1.5 s | 50 ms | 9 | 0 | 12.7 | 15, 0, 8.1 |
| 3 s | 100 ms | 4 | 1 | 23.2 | 10, 1, 20.2 |

So members that run for 6 to 12% of the time keep serving, until their pauses come near to the five seconds that a request to the ledger is given. This did not reproduce the long spells without a leader, in either build.
The new build made fewer calls in every row, and its leader [gave way](0500-when-a-leader-gives-way.md) once or twice in three of them. The builds ran at different times, so we cannot say that this was the cause.

## A flood

Two gateways shared one core, and the camera offered them 2,000 batches a second for 25 s, with a timeout of 10 s. They answered 747 a second. The other 25,972 batches were refused as overloaded, and no answer was wrong.
All 250 light curves were answered, at a median of 3.7 s, against 0.08 s at 600 batches a second. Of 50 larger queries, 13 timed out.

We did not change this. A query's threads get a seventieth of a busy core so that [visits come first](0025-visits-first-and-fair-turns.md), and a thread cannot take a higher priority back.
A larger share for good would slow the visits of every crowded night, to help only a cluster that is already refusing them.

## The camera's memory

`skyweave bench camera --local-nodes 5 --seconds 2400 --batches-per-second 200 --scale 0.05 --detection-scale 0.1 --light-curves-per-second 10 --queries-per-second 1 --seed 630` sent 468,791 batches, none of which failed.

| minute | 4 | 12 | 20 | 28 | 36 | 40 |
|---|--:|--:|--:|--:|--:|--:|
| the nodes' mean anonymous memory, MiB | 167 | 194 | 217 | 248 | 269 | 279 |
| the gateways' | 102 | 104 | 104 | 107 | 107 | 105 |

Gateways and members level off. **Nodes did not:** they gained 3 MiB a minute to the end. The camera keeps coming to new fields, and a node keeps the directories of the packs that it has opened, up to 512 MiB.
That would explain it, but we did not profile a node, and the run ended before that bound.

## Lasting faults

All 62 trials of [every role with every lasting fault](0611-every-role-with-every-lasting-fault.md) passed, with seed 3001.
We also played four of the quiet ones on `5727d02d`: a stuck and a slow disk, under the leader and under a node. They passed there too, so these trials are gentler than the scripts that first showed such stalls.
