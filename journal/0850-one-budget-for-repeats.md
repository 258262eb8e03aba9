# One budget for repeated calls

## The problem

A late write is sent to another node as well. That saves the visit when one machine is slow, and harms it when all are. Four separate guards kept the second case in check:

- `lag.rs` counted each peer's late calls, held a repeat back while every candidate had one, looked again every 25 ms, and gave up holding after 10 s;
- a sender counted its suspect nodes to decide whether a gateway could do better;
- a gateway judged groups by five times their usual time, within three bounds, and rested 1 s or 10 s after a failure;
- it also shunned each node that a stand-in had overtaken, under two further conditions.

All of them guessed from the outside whether another node would be quicker, and each guess had a hole. After 10 s every held call was repeated at once. A node with no call under way always looked better, although it shared the stalled disk.
In the worst nights of [0783](0783-the-new-write-path-against-the-release.md), the bytes on the network nearly doubled.

## The options

| option | why, or why not |
|---|---|
| A plain budget: a tenth of all calls may be repeated | [0242](0242-a-stall-must-not-feed-itself.md) turned it down, rightly. One stuck node of three has a third of the calls, and would use it up |
| The same, but a repeat that ends within its own time is free | It needs a second timer, and the right time is just what is unknown in an overload |
| **The same, but a repeat that overtakes is free** | Chosen. It needs no clock |

## The rule

A process has credit for eight repeats. A call that ends before it is late earns a tenth of one. A repeat that ends before the attempt which it repeated gets its cost back. With no credit, one repeat is allowed every two seconds, oldest first.

So the caller finds out by experiment which case it is in. If one machine is slow, every repeat wins, and the budget limits only how many are under way. If all are slow, a repeat starts later and so loses, and after eight there is only the trickle.
When the others recover, the next trial wins, and the waiting calls follow it one round trip apart.

It costs nothing to leave a peer that is silent while another is not, for that adds no work to a machine that is running. If all are silent, as when they are paused together, that repeat is paid for too.

A peer whose calls have all been overtaken for 400 ms is shunned, so later calls do not wait for it first. That used to hold only for groups.

Reads keep their own rule. They are repeated only after seconds, and not while their node finishes other calls.

## What it gains

These are the tests of `hedge.rs`, on a simulated clock: 300 calls, 10 ms apart, to three peers that each take 30 s. The old rule would hold each repeat for 10 s and then make it, and the next one after 10 s more, so by reading its code there were 900 calls. There are now under 330.
With a stall of 4 s there are under 315, as before. One stalled peer is still always overtaken, and of 100 calls in a row fewer than 12 now go to it first, where all did.

We also stalled a pretended disk for 6 s under ten real nodes, three seconds into a night of 420 visits in 15 s at a tenth of the usual size. [0852](0852-the-bytes-of-a-night.md) describes that disk. Each row is one run.

| | stand-ins | syncs | MB on the network | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| release 0.5 | 414 | 8,895 | 313 | 1,343 | 7,014 |
| the budget, and [groups on the chain](0851-groups-take-the-visits-chain.md) | 127 | 6,982 | 200 | 519 | 6,971 |
| and the changes of 0852 | 101 | 6,866 | 201 | 377 | 7,025 |

The slowest visits lose the stall and a second more in each case, but the backlog after it is much shorter. Pings are still many in a stall, about 7,000 in all three, for each caller asks each node that it waits for up to ten times a second.
