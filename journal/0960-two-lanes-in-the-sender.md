# Two lanes in the sender

## The problem

[A flood and a catch-up](0894-troubles-and-q3c-timed.md) made the sender's live visits wait for 18 to 37 s, and another user's for up to 14 s.
We made that happen again with five gateways and five nodes, each pinned to a core, and two cameras at 470 batches a second. A flood of 7,500 a second lasted 3 s.
The other user's p99 went from 0.5 to 16 s, and the flooder's own live visits took 41 s.

With two gateways and one visit a second it did not happen: those p99s were 3.8 and 2.1 s. So the cause had to do with how often each connection sends, and not with how full the servers were.

## Where the innocent batches waited

They waited in their own sender. To see that, we had receipts say how long a batch was held there and how long it queued at its gateway, and read those for the slowest batch of each visit.

1. **A trap.** A connection had one window of four, and a batch that had waited in it for a second was sent as a backlog, at low priority. One slow moment was enough. Those batches took seconds and filled the window,
   so the next ones waited too, and a detector that sends several a second never came back.
2. **A live batch in the midst of a backlog.** After an outage the first live batch comes while the backlog is still being put. Only the last eight could pass, so it waited for all of it. That fits the 17.7 s of a catch-up that cleared in 18.2.
3. **The first second of a flood passed for live,** and so did four batches of each detector's backlog. Those 756 held up everybody for 1.5 s.
4. **Windows were unequal.** Each receipt widened its window by the same amount, so a connection that got early receipts kept its lead. Half of a visit's detectors were done after 7 s, and the last after 15.
5. **Large visits** went to the nodes at full priority even in a backlog.

Gateways and nodes were not at fault. While a backlog ran at 3,000 batches a second on their low threads, live visits that reached them as live ones had their usual waits.

## The design

- **Each connection has two windows,** for live batches and for backlogs, so a slow backlog never takes the room of a live batch.
- **Each of the caller's threads has its own line,** as each flow has in fair queueing. It is *behind* once a batch has waited for a second, or four windows are waiting. All its batches then go at low priority, in order.
- **A line that shrinks lets new batches pass as live ones.** Each arrival costs a pass and each receipt gives one, so a flood has none. The last 32 that came go first once there are passes, for they may have been live.
- **A thread that only met a stall gets a second chance** when its live batches return. Without that, a test of a 2.5 s stall beside a slow backlog showed the same trap again, with waits of a minute.
- **A burst is held for 0.1 s** on a connection that usually sends lone batches. One batch of a detector's backlog then passes for live, and not four.
- **A backlog's batch says how wide its window is,** and the gateway leads every sender towards an equal part. The sum of the widenings is what it was.
- **A user's live batches may pass that user's backlog only two to one** at a gateway, and beyond that have 32 places.
- **A backlog's visits travel on low threads** to their nodes and between them. They have hedges of their own, so that they do not raise the bar of live ones.
- **A backlog pays its debt in its places.** A pause before them is one that its windows would only widen to cover.

## What we rejected on paper

A little over capacity, strict priority is unstable. The connections that fall behind first go to the low threads, the rest then keep up, and the first get nothing. That would explain [the few batches that starved](0893-the-new-write-path-timed.md).

| way out | why not |
|---|---|
| A connection that is behind keeps a live window too | A flood then fills the high threads for good |
| It tries the live lane again from time to time | Connections move over until the high threads are full, so everybody else pays |
| The gateway tells each user a rate above which a connection is a backlog | Sound, but a control loop over five gateways that disagree, and a round trip too late for a burst |
| All of an overloading user's batches go low | Fair, but each hiccup then moves a whole night to the threads of queries |
| **The gateway holds a user's live batches while their backlog starves** | Chosen. It needs no message and no clock |

## The benchmark's own sender

One process plays both users. In a flood its cores were full of making the flood's rows, and live batches of the *other* user left up to 2.7 s late, before they had reached a client.
No real second user shares a process with the first. So the threads that make a flood now give way. They put and send it as before.

## What it gained

MEASURED
