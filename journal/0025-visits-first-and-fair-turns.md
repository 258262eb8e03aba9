# Visits first, and fair turns

The aim: with the astronomers, a whole-sky join and a flood, the visits' p99 is at most 1.5 times that
of a quiet night, and other users' small queries take at most 2 s.

Everything here is from `bench night --pin --join --flood 256` on a patch of the bulge at full density,
with one core for each process. The machine was compiling for others throughout, at a load of 20 to 145
on 32 cores. A night has 60 to 150 visits, so its p99 is its worst or second worst. Trust only the
large differences.

## Before

Ten nodes, a patch of 0.7 degrees radius, two nights of each kind. The visits' p99 went from 254 ms to
2,900. Half of the small queries timed out at 30 s. One night had 42,742 failovers: a request that had
queued for 3 s was sent to more nodes, which lengthened every queue.

The first try, at 28 visits a second on a patch of 1 degree, had a p99 of 3.2 s with no queries at all.
Every visit reads all of the patch. So these nights have ten visits a second, and all ten queries.

## Who gets the core

Queries got their own runtime and their own connections. Ten nodes, a patch of 0.5 degrees, the
variants in turn. Milliseconds, for three nights each:

| the queries' threads | visits' p50 | visits' p99 |
|---|---|---|
| no queries | 47, 55, 62 | 335, 287, 266 |
| at the usual priority | 88, 97, 86 | 724, 537, 641 |
| **nice 19** | 59, 55, 52 | 301, 309, 287 |
| nice 19 and `SCHED_BATCH` | 56, 73, 62 | 391, 316, 329 |
| `SCHED_IDLE` | 52, 48, 55 | 254, 310, 367 |
| `SCHED_IDLE` for computing, but not for moving bytes | 50, 66, 61 | 389, 350, 496 |

With the flood alone, the last two rows had p99s of 293 and 343 against 354 and 444. So lowering the
threads that move bytes pays a little on loopback. It should pay more where a core moves only 50 MB/s,
which was not measured.

I expected `SCHED_IDLE` to win, since a thread that is only nice might keep its core to the end of a
slice, and an early pair of runs under unequal loads seemed to agree. It does not on this kernel. A thread
that woke beside three spinning ones lost 0.11 to 0.14 ms on average with nice 19, 0.08 to 0.13 with
`SCHED_IDLE`, and 1.7 at equal priority. Nice needs no unsafe code, and starves queries five times less.

A runtime serves a connection from its handshake on, so a header comes too late to choose one. A second
port would have changed every address and configuration. One byte before the handshake changed none.

These came from reading the code, and were not measured singly:

- Calls to the ledger share locks, and one ping stands for all who wait. Both hop to the high threads.
- The places for batches, the room for writes and the turn for errands are each kept for each priority.
- A node's merges and scrubs ran at nice 5, which would now outrank queries. They are low too.
- A local cluster's processes each have a session, or any other program would outrank their queries.
- No one user's queries count towards splitting a cell. The benchmark cannot show this, for its visits
  split the patch by themselves.

Smaller socket buffers and priorities for the disk were not tried.

## Whose turn it is

Ten nodes and the patch of 0.7 degrees, where the queries come faster than they can be answered.
Seconds, for one night each:

| a core goes to the user who has had least, and then to | cones' p50, max | uploads' p50, max |
|---|---|---|
| that user's oldest request (before gateways admitted by user; the join only counted) | 2.2, 4.0 | 7.6, 13.5 |
| the job that has had least, with a half-life of 1 s | 0.8, 2.9 | 1.7, 6.5 |
| the same, with 16 s | 0.6, 3.1 | 0.8, 4.6 |
| **the same, and young jobs get an advance of 250 ms** | 0.2, 0.9 | 0.2, 1.0 |

I had thought that fairness among users would do. But each astronomer had large queries going too, and
after one long request of those, a cone waited for eleven other users to catch up. The advance also
let the flood slow everyone's large queries (p50 from 14 to 20 s), so it is now divided among a user's
young jobs.

A node that keeps finishing requests is no longer raced for a minute. Failovers fell to 0 in all the
nights but two, which had 32 and 253.

## Where it stands

Sixteen nodes, the patch of 0.5 degrees, three nights of 60 visits of each kind, every answer right:

| | quiet | crowded |
|---|--:|--:|
| visits' p50 | 51 ms | 67 ms |
| visits' p99, of all and of each night | 207 (229, 180, 207) | 278 (278, 253, 390) |
| 82 small queries' p50 and max | | 0.20 s, 1.98 s |

That is a ratio of 1.35, which [longer nights on quiet machines](0031-the-crowded-night-missed.md) did
not bear out. Two things are worse than they look.

- **On ten nodes, small matches of tonight's data miss the 2 s**: their worst took 2.0 to 8.4 s on the
  smaller patch, and up to 26 s on the larger, while cones and uploads stayed under 1.6 s. They are
  counted and then read, and are soon no longer young.
- **The flood finishes almost nothing.** Its hundreds of queries share one user's time evenly. Serving
  the oldest first would finish some, but a middling query would then wait for all of a huge one.

One quiet night, just after a crowded one, had a p99 of 731 ms, and I did not find out why. In case it
was paying for the dropped joins, the benchmark now waits until they have been collected.
