# A flood that kept up

## The problem

[A flood](0994-the-third-timing.md#the-troubles) raised another user's p99 thirty times, although its senders were meant to [fall behind and give way](0960-two-lanes-in-the-sender.md).
The flooder's own live visits waited for 19 s, and live visits after a surge failed.

## How it was measured

The cluster had five nodes, five gateways and five members, each pinned to a core, with its data in memory. Every second we read each thread's processor time and niceness, and one gateway's metrics.
For each visit we took the slowest batch, and subtracted its receipt's phases from its wait.

The machine was compiling, at a load of 150 to 500. Our first two runs were worthless: the benchmark's sender got under two cores, and its batches left up to 49 s late.
`nice` does not help there, for Linux shares the cores among sessions first. With the sessions of the sender and the servers raised, batches were mostly under 20 ms late.
These are single, short runs, so they show causes, and not whether a target is met. Every answer was checked and right.

```sh
L="skyweave bench camera --local-nodes 5 --pin --scale 0.05 --light-curves-per-second 50 --queries-per-second 3"
$L --batches-per-second 378 --trouble flood --trouble-rate 9000 --trouble-at 5 --trouble-for 4 --seconds 20 --seed 3
$L --batches-per-second 1134 --detection-scale 0.6 --trouble surge --trouble-rate 9000 --trouble-at 4 --trouble-for 4 --seconds 32 --seed 4
```

## Three causes

**1. The flood never left the high threads.** While it came, the gateways' high threads had 82 to 94% of their cores, and the low ones 5 to 16%.
Some detectors fell behind, as they should. But a gateway tells a user's senders to fill that user's live places, so the others got wider windows, and kept up at 48 batches a second each.
They filled the high threads for as long as the flood lasted. The flooder's live visits queued among them, and queries and the backlog starved.

Now, while a user has a backlog at a gateway, each sender is led to an equal part of the live places, and **those who are behind keep their parts.** The rest get no more room than before, so they fall behind too.
A camera near its capacity loses nothing when a few detectors fall behind, for the others' parts stay the same.

**2. A live detector that met a stall joined the backlog.** One second in its line was enough, and among a flood's batches it then waited for 8 to 11 s. About 25 of the 189 did so, and they set every visit's wait.
A line of under 16 batches must now wait for four seconds. A flood has 16 within one, so the quickest senders give way first, and the slowest last.

**3. Live batches passed a surge only while it was stored faster than they came.** A backlog's receipts come in clumps, seconds apart, so for seven seconds after the surge some detector always left its live batch at the back.
A batch now also passes if it follows a pause of 80 ms, and three times the line's mean gap. That needs no receipt, and lets a faltering flood pass at most twelve batches a second.

[A fourth cause](1040-a-backlog-waits-for-its-own-flushes.md) was the backlog's flushes.

## What we rejected on paper

| rule | why not |
|---|---|
| A thread whose line stands for a second is behind | A lone camera near its capacity has such lines too, and nobody gains if it gives way |
| A full gateway narrows the windows of its heaviest user | One light user would then push a large camera into the backlog |
| The gateway compares its senders' rates | A camera on one thread would look like a flood beside a camera on 189 |
| Admit a backlog less deeply | This was our first guess. But the flood's harm came from batches that were admitted as live ones |

## What it gained

The builds were at opt-level 1. Those marked † also have the gateways that turn patches away, and ran beside more other work, so each batch cost up to a third more. Times are in milliseconds.

| flood | the gateways' high threads in its last second, % | the other user's p50: usual, during | their p99 | the flooder's own live p99 | small queries' p99 |
|---|--:|--:|--:|--:|--:|
| before, and lasting 3.5 s | not kept | 84, 146 | 912 | 1,817 | 3,575 |
| the rule on flushes, the same | 82 | 90, 119 | 3,094 | 1,828 | 3,267 |
| and causes 1 and 2 mended | 45 | 104, 280 | 964 | 1,576 | 2,145 |
| † and cause 3 | 31 | 121, 148 | 1,855 | 1,867 | 2,800 |

| surge | the live visits after it: p50 | p99 | answered a second in it | cleared after, s |
|---|--:|--:|--:|--:|
| before | 5,511 | 12,300 | 3,557 | 14.0 |
| the rule on flushes, and causes 1 and 2 | 4,269 | 11,416 | 3,894 | 11.5 |
| † and cause 3 | 281 | 8,108 | 2,333 | 19.3 |

**The flood now leaves the high threads after two or three seconds, but the target is missed.** In so short a flood, the p99 is that of its first seconds, and did not improve.
Cause 2 was seen in a run of the release build with cameras at 756 batches a second. That was not played again, so only a test on a simulated clock shows its rule alone.
We do not know how much of the last surge's lower rate came from the machine. A lone camera at 2,800 a second had a p50 of 182 and a p99 of 803 before, and 196 and 919 with the first two causes mended.

In that last surge, every live visit of the first seven seconds took under 1.5 s. The slow ones came later, from at most eight detectors whose backlogs were ending.
Reading the code gave a way for that to happen: once a line is empty, a backlog's batch that is refused came back through the live window, and held it for seconds. It now stays in its lane. A test shows that, but the surge was not played again.

## Not done

- **The first two seconds of a flood still reach the high threads,** and the other user's slowest visits are those. A gateway sees a backlog only once its senders have opened their low connections, and those handshakes starve meanwhile.
- A flood that is only a little over the capacity can keep up with the narrowest window, and stays on the high threads.
- [Queries still time out](bugs/queries_time_out_under_a_flood.md) on gateways that have half a core each. That script failed 2,530 of 2,750 with the first two rules.
- No flood of a minute was played, and none on a disk.
