# A backlog waits for its own flushes

## The problem

In [a flood](0994-the-third-timing.md#the-troubles), the other user's median wait was five times the usual and the flooder's own was ten times, for as long as the backlog lasted.
After a catch-up had cleared, both users still waited for up to a second.

We played a short flood with the release build, and sampled each thread's processor time by its niceness, and a gateway's metrics, every second. [The next entry](1042-a-flood-that-kept-up.md#how-it-was-measured) has the method.
Four seconds after the flood began, its catalog had used 66% of the tail's limit. Three things followed.

1. Past three eighths of the limit, flushes stop giving way. The nodes' high threads went from 14% of a core to 65%, and the other user's groups spent up to 0.95 s in `stage`.
2. Past a half, every batch of the catalog is held back, and so were the flooder's live ones.
3. A flush that takes three seconds counts as starved by visits, and all flushes then press for a minute. But here it was the backlog that crowded the low threads. That would explain the slow visits after the catch-up.

So a backlog gave way with its batches, and then took the cores back with their flushes.

## The rule

Work keeps its priority from process to process. Now it also keeps it from the write to the flush.

- A gateway remembers at what priority it wrote each log segment. A flush that it takes on for a backlog's has turns of its own, never counts as starved, and gives way until half of the limit is used.
- A backlog's batch is held back in its place from three tenths of the limit: for 1 s at a half, and for at most 2.25 s. Live batches are still not held back below a half.
- Each step of a flush looks at the tail as it is then. Before, a flush kept the verdict with which it had joined the queue.

| option | why not |
|---|---|
| No flush presses while a gateway has any backlog | Near capacity a few detectors are always behind, and the whole night's flushes would starve |
| A higher limit for the tail | A flood of a minute reaches any limit, and every reader pays for the longer tail |
| A third priority, below queries | It needs another connection between every two processes, and the tail would fill all the same |

## What it gains alone

One pair of runs at opt-level 1, with a flood of 9,000 batches a second for 3.5 s beside two cameras at 378. Every answer was checked and right.

| | the nodes' high threads once the flood had ended, % | pressing flushes on one gateway | the other user's p50: usual, during | the flooder's own | cleared after, s |
|---|--:|--:|--:|--:|--:|
| before | 14 to 32 | 18 | 84, 146 | 103, 183 | 18.6 |
| with this rule | 11 to 16 | 4 | 90, 119 | 95, 173 | 20.8 |

**It did nothing for the p99,** which was 0.9 s before and 3.1 s after for the other user, and 1.8 s for the flooder in both. Those waits all came while the flood was still arriving, for [another reason](1042-a-flood-that-kept-up.md).

## What it costs

A backlog cleared 12% more slowly in that pair. While it was held back, one gateway refused 2,070 of its batches for want of room in the line, and those were sent again.
Where the nodes are the limit, the tail can still overshoot a half. In another run it did, the backlog nearly stopped for eight seconds, and flushes pressed.
