# One admission, and groups that keep to one field

## The problem

Once a cluster fell behind, each batch cost more, so it fell further behind. A study of the camera found two causes at the front door.
A gateway refused what it could not begin within half a second, and the sender took the batch to another gateway, away from its neighbours. And late batches of several fields shared a group.

There were also four limits that did not know of each other: places and seats in the gateway's port, a semaphore in the writer, a sender's limit of 64 calls at one gateway, and a timer that held groups open by the ledger's count of batches.
On real machines that timer was twice the time to store a group, which is most of the 100 ms that [a healthy batch](0770-where-the-time-goes.md) spent on gathering and associating.

## The design

- **One admission** for each priority, in `sharing/admission.rs`. A batch takes places by its bytes before a row is read, and keeps them until its last pair has left. So the slowest stage sets the pace, and no stage needs to measure itself.
  Routes, handovers, parts, restores and the look-ups for a batch go through it too. A user may hold as many places as stay free, and the user who has the fewest goes next.
- **The line is by field.** The oldest batch takes the waiting ones of its field along. Taking turns among fields batch by batch would be fairer, but would make groups smaller as the backlog grew.
- **Each receipt tells its sender how to change its window.** The gateway divides what the user has too many or too few among their batches, as the routers of XCP do. TCP's rule, under which each sender doubles until it is refused,
  cannot suit both one process that sends a whole camera and 189 that each send a detector.
- **A group has one field,** which is a cell of order 2, and only six groups are under way, or three of a backlog. A group waits only while batches keep coming, for at most 50 ms.
- **Fields with fewer than eight batches still share a group.** An array's 1,200 cameras each have a field of their own, and would otherwise cost a file and an entry for each batch. We did not measure that case.

## What failed

All of these looked right on paper. Runs had five nodes, five gateways and five members on two cores, which other work shared, so the counts matter more than the times. The surge was 1,200 batches a second, where about 250 got through.

| design | batches in a group | ms of the servers for a batch | what went wrong |
|---|--:|--:|---|
| before any change | 11.3 | 9.5 | |
| windows widen by an eighth of the free places | 11.2 | 8.9 | The first receipts of a surge still tell of room, so 189 connections each widened by twelve |
| windows narrow to one batch when batches take over 0.7 s | 5.5 | 15.5 | Detectors drift apart, so a gateway never has a whole patch at once |
| windows narrow to four | 9.0 | 7.2 | The same, more slowly. The cost rose from 5.6 to 9 ms as the backlog aged |

**We guessed that a short line at the gateway is always best.** It is for live batches. But a backlog's fields can be sorted out only where many senders' batches meet, so its line must be long: what is stored in 4 s, and at least 192 batches.

The simulation showed this most clearly, because it counts. Its nodes take 40 ms for each call, and 48 detectors go round eight fields. These are calls to nodes and entries, for each batch.

| | live visits only | a backlog of 16 visits | of 96 |
|---|--:|--:|--:|
| a backlog's line is as short as the live one | 0.65 | 0.85 | 1.63, and batches timed out |
| it is long | 0.36 | 0.35 | 0.26 |

Between those two rows gateways also began to match the tail themselves, so compare along the rows. `crates/simulation/tests/backlog.rs` is this trial, and failed on the first row.

## Old and new, from half of the capacity to eight times

This is `skyweave bench camera --local-nodes 5 --server-cores 2 --scale 0.02 --detection-scale 0.5 --seed 811`, with a tenth of the readers and the senders on two more cores. A surge lasted 8 s, with a timeout of 15 s. Every answer was checked, and none was wrong.
The builds were at opt-level 1, and the machine's load average was over 300, so a rate can differ by two times between runs. **The new build also has the gateway's own tail, the new flush and a cheaper intake,** so not all of the gain is from this change.

| offered a second | answered a second in the surge: old, new | ms for a batch: old, new | failed: old, new |
|--:|--:|--:|--:|
| 125 | 118, 118 | 8.4, 8.6 | none |
| 250 | 236, 237 | 5.6, 5.5 | none |
| 500 | 202, 480 | 8.7, 3.0 | 2%, none |
| 1,000 | 219, 372 | 8.9, 5.3 | 47%, 32% |
| 2,000 | 95, 228 | 19.0, 8.7 | 76%, 70% |
| 2,000, while tests used the same cores | not run, 116 | not run, 15.5 | not run, 86% |

| trouble | the backlog cleared in, s: old, new | the sender's live p99, s | another user's, and before | ms for a batch |
|---|--:|--:|--:|--:|
| a catch-up after 20 s, at 50 a second for each user | 20.7, 6.1 | 18.7, 3.0 | 10.3 and 2.7; 2.5 and 2.2 | 17.1, 6.6 |
| the nodes are paused for 10 s, at 125 a second | 10.6, **15.5** | 20.4, 17.7 | | 10.4, 9.1 |

**The target is missed.** It was 90% of the best rate at four times the capacity, for 1.1 times the cost. If the new capacity is 480, four times that gave 48%, at nearly three times the cost. And a stall's backlog cleared more slowly than before.

The rate falls when the backlog moves to the low threads, where its groups had only six to eight batches. We see three causes, and have not told them apart.

1. Low threads get little of a core that other processes use too, and fixed costs then weigh more.
2. A batch may leave its sender with a fifth of its timeout left. With 15 s that is less than the 4 s that a backlog's line is meant to take, so 1,050 batches timed out after they had been sent. A sender should refuse those unsent.
3. When a backlog expires, each detector gives up other visits, so a gateway gets only a few batches of each patch.

## Not done

A slow gateway does not get less of the sky. Its senders leave it only when it answers [four times as slowly](0812-pings-that-grew-with-the-wait.md) as the next. Debt of flushing and merging still holds a batch back by a pause before its admission, and takes no places.
