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
- **At a gateway that live batches fill, a user's may pass that user's backlog only two to one,** and beyond that have four places.
  At first this held at any load, with 16 and then 32 places. The flooder's live visits then queued for 0.5 to 3 s at gateways that had room, and 32 places still filled a gateway that had half a core.
- **One user's backlog does not make another's batches [linger](0942-a-busy-gateway-makes-larger-groups.md).** It keeps the high threads awake, for they follow its entries, and the other user's groups then gathered for 230 to 350 ms.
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
No real second user shares a process with the first.

We tried making the flood's rows on threads that give way, and took that out again. In all three floods with it, live batches were held up in the sender for 7 s or more, against at most 6 s in those without.
In the last, live threads stood still for 13 s, and went on at about the time that the flood's last rows had been made. We guess that a starved thread held a lock of the whole process, but did not show it.
So the benchmark is as it was. Read its line `late in leaving` first, and play the users from separate machines if that is large.

## What it gained

These are single runs of builds at opt-level 1, on a machine whose load average was 60 to 300, so they show causes and not whether a target is met. Every answer was checked and right.
The cluster was `--local-nodes 5 --pin --scale 0.02 --detection-scale 0.2`, and each user sent 470 batches a second. Times are in milliseconds. Other work made a batch cheaper between the rows marked † and those before them.

| trouble | build | the other user's p50: usual, during | their p99 | the sender's own live p99 | small queries' p99 | cleared after, s |
|---|---|--:|--:|--:|--:|--:|
| a flood of 7,500 a second for 3 s | before | 300, 961 | 16,069 | 40,994 | 12,048 | 44, and 4,515 failed |
| | two windows | 128, 429 | 4,856 | 5,061 | 7,406 | 11.6 |
| | and the second chance | 126, 142 | 2,756 | 3,467 | 3,772 | 13.0 |
| | † while 1,000 other processes ran | 156, 28,453 | 42,930 | 44,804 | 30,448 | 51, and 1,448 failed |
| | † with lingering, before the rule on it | 131, 576 | 6,739 | 10,041 | 3,302 | 12.5 |
| | † and with that rule | 138, 1,341 | 14,684 | 13,771 | 705 | 18.0 |
| a catch-up after 20 s | two windows, and equal parts | 108, 192 | 1,650 | 1,768 | 2,324 | 10.7 |
| | † and bursts are held | 74, 98 | 1,253 | 854 | 616 | 5.8 |
| the same for visits of 6,000 rows, 20 a second | † | 26, 31 | 171 | 560 | | 2.3 |

In each flood the sender was short of processor time: some batches reached their client 3 to 38 s late. The three floods marked † had the threads that gave way. The slowest live visits were mostly those, or spent their time outside any server.
In the last catch-up only the other user's first two visits were slow, and the rest took 63 to 151 ms.

A surge of 9,000 a second for 5 s got 3,908 through, at 0.74 times the usual cost, and no batch failed. The live visits after it still waited up to 15 s.
Offered 4,200 a second from the start, 2,240 got through and none failed, but the sender was up to 24 s late, so that run says nothing of starving.

In the last flood, until the sender stood still, the other user's slowest batches gathered for 12 to 124 ms, against 200 to 350 before the rule on lingering.
A storm of links, in which 400 nodes on four cores get five seconds of small batches, left about one core busy a minute later, and no flush failed.

## Not done

- **A thread that waits for each receipt never looks behind.** A flood from hundreds of those stays on the high threads, and only the gateway's places for each user bound its harm.
- **Queries share the low threads with a backlog.** On a gateway with half a core [they still time out](bugs/queries_time_out_under_a_flood.md). A third set of threads would end that, at the cost of a fourth connection to each node.
- **A live group can wait for a backlog's group of the same field** to find its objects. We saw up to 0.6 s of that.
- **Nodes do not keep a backlog of large visits from starving,** as gateways do for small batches.
- Saves still have an admission of their own, and debt is still a pause.
