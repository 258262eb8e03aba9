# Sharing a join by the time spent

## The problem

On 400 machines, the busiest node spent 1.64 to 1.73 times the mean on the whole-sky join. The aim is 1.25.
[I had blamed](0037-fewer-larger-requests.md) machines of unequal speed, and meant to measure each one's speed and plan by it.

That would not have worked. A node's time in one join said little of its time in the next: the correlations were 0.2 to 0.4.
On 30 nodes, four joins gave each the same bytes to write, within a tenth or so, and one node spent 0.61, 0.42, 0.33 and 0.61 s on them.

So I gave all 30 the **same small program** at the same moment. The slowest took 1.27, 1.63, 1.54 and 1.36 times the mean. The joins had
given 1.39 to 1.52. The work was even already. It is the machines that are uneven, and from minute to minute.

## The options

| | |
|---|---|
| Plan by each node's known speed | Not built, for the reason above |
| Smaller requests, so that queues do the balancing | Not built. A saving node mostly waits for copies, so it has no queue, and [one gateway makes every call](0037-fewer-larger-requests.md) |
| **Each piece reports its node's processor clock, and the next work goes to whoever has spent least** | chosen |

Both the making of pieces and the choice of who copies them follow [that account](../crates/query/src/effort.rs). A node
with four requests under way goes last whatever its clock says, so a stuck one gets little.

| busiest over the mean | before | after | seconds, before | after |
|---|---|---|---|---|
| 30 nodes, in turn | 1.38, 1.57, 1.38, 1.50, 1.32, 1.60 | 1.16, 1.33, 1.22, 1.21, 1.17, 1.33 | 1.9 to 2.4 | 2.0 to 2.4 |
| 375 nodes, on other machines each time | 1.64, 1.73 | 1.35, 1.30, and 1.53 just after a partition | 5.6 | 9.4, 7.2, 7.3 |

**It is closer, and still a miss.** It is kept because the join is far inside its 30 s, and this is the figure that is not. The
longer time on 375 is probably the gateway's: taking work over makes more and smaller requests. I did not count them.

On 375 nodes each has under four requests, and two of those are given before any clock has been read. Copies report no clock at
all. To reach 1.25 the maker should have its piece copied itself, and bring back the takers' clocks. That is one call for the gateway and not three, which
would pay for requests a third of the size.

## What it costs

A saved table is stored less evenly, for a quick node keeps more of it. The steward evens that out if it matters.

## What failed

The first version halved the spread, but always left one node at 1.3 to 1.4, with twice the others' bytes. Reading a node's clock
cleared all the copies that it had been given, also those still in its queue. So a node that made small pieces quickly looked idle
and drew more. A copy now counts until it is done.
