# A thousand nodes, and ten years

The rule is that what a visit costs depends on neither the size of the cluster nor the age of the store. These are single runs, with our crates at the lowest level of optimisation, on 32 cores whose load was 70 to 250.
So trust the counts. The processor times have the idle cost taken off, which at 1,000 nodes is ten times a visit's own, and their blocks differ by up to three times.

## Size

The sky had 2.7 million rows, and each process sized its threads for one core.

| nodes, gateways | 50, 3 | 100, 5 | 400, 20 | 1,000, 50 |
|---|--:|--:|--:|--:|
| `cluster up`, s | 1.6 | 2.6 | 10.5 | 63 |
| segments | 6,144 | 24,575 | 24,575 | 24,575 |
| 40,000 rows: deliveries | 11 | 23 | 24 | 23 |
| their processor ms, on all servers | 49 | 74 | 72 | 35 |
| 100 rows: calls to nodes | 6.9 | 9.4 | 9.4 | 9.4 |
| their processor ms | 23 | 14 | 10 | 20 |
| a field of 5°: calls | 12 | 36 | 36 | 36 |
| their processor ms | 21 | 57 | 85 | 43 |
| an idle node: ms a second, MiB | 2.3, 22 | 2.2, 18 | 3.2, 16 | 4.4, 20 |
| an idle gateway: ms a second | 21 | 21 | 26 | 25 |
| the idle steward, and the idle leader | 29, 21 | 32, 21 | 49, 30 | 58, 37 |
| `health`: s | 0.2 | 0.4 | 1.1 | 2.7 |
| a gateway's restart: s | 0.2 | 0.8 | 0.9 | 2.6 |

A visit's calls are the same from 100 nodes on, and its processor time is within 1.5 times that of 100.
At 1,000 nodes, a lost rack was repaired 5 s after repair began, and health came 8 s after its return. A sender with a limit of 256 files sent its visits straight to the nodes, and could still open files.

## What was mended

- **`cluster up`** did start 1,000 nodes and 50 gateways, but in 180 s. Its waves now grow with the machine's cores, and the gateways of a wave are waited for side by side. That made it 63 s.
- **`cluster add`** spent most of its time on looking through all the machine's processes for a copy of the cluster, and on pauses of 25 ms. A hundred joins now take 10.6 s from 100 nodes, where they took 17 to 31. From 1,000 nodes they took 19 s.
- **Every gateway meets a returning node within a second,** and each that had not yet heard recorded that in the ledger. It now reads the ledger first. The return of 100 nodes took 170 entries, with 45 gateways. We did not count them before the change.

## Age

[A test that is run on request](../crates/gateway/src/upkeep/steward/plan/tests/age.rs) feeds the real ledger and plans the counts of each night, with 22 catalogs that every visit is matched with, on 400 nodes.
It has no records of batches. Its memory is that of one process with the state, the running totals and the steward's queues, on the system's allocator. **We stopped it early,** after one year of the whole sky and five of a 16th.

| | all the sky, night 30 | night 365 | a 16th, night 30 | 365 | 1,095 | 1,825 |
|---|--:|--:|--:|--:|--:|--:|
| cells | 25,380 | 25,431 | 1,867 | 1,867 | 1,867 | 1,867 |
| new segments in a night | 51,600 | 50,200 | 5,600 | 5,200 | 5,200 | 5,200 |
| segments | 648,000 | 1,115,000 | 48,000 | 84,000 | 163,000 | 241,000 |
| MiB | 318 | 521 | 31 | 51 | 89 | 145 |
| a checkpoint, MB | 34 | 59 | 2.6 | 4.6 | 9.0 | 13.4 |
| a sweep after a night, kB | 632 | 679 | 86 | 79 | 78 | 78 |
| ms to plan and enter a night's merges | 536 | 1,209 | 37 | 52 | 118 | 207 |
| ms to rearrange | 59 | 83 | 14 | 9 | 12 | 20 |

A night's segments do not grow. Planning a merge does, for it goes through the cell's full segments too, but it stays at seconds for a night.
At this rate, ten years have 5.7 million segments, a checkpoint of 310 MB, and about 2.5 GiB in the steward. Half-empty nodes of the tree were part of that, so segments are now behind pointers.
That made 255 MiB of the 318, and 42 of the 51. **Ten years would then come to about 2 GiB, which leaves no room,** so a cell's full segments will have to be sealed into one entry. We did not measure a member.

## What only real machines can say

- **Every gateway reads the whole log, from one of five members.** If four can each send 50 MB a second, the log may grow by 4 MB a second with 50 gateways, and by only 1.3 with 150. The tenfold night makes about 1.3, with its merges.
  That is a sum, and not a measurement. Past it, gateways would have to pass entries on to each other.
- After a loss of power, 150 gateways open 405,000 connections to 900 nodes, and each reads a checkpoint. Here, 50 came back only in waves of 12.
- A gateway has 3 sockets for each node, so its hard limit on files must be well above 3,000.
- Twenty seconds after a hundred nodes had joined the thousand, they had only 6% of their share of rows. We did not wait for more.
