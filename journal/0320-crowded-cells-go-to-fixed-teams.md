# Crowded cells go to fixed teams of nodes

## The problem

[On 100 machines](0290-a-hundred-machines.md), the night's p99 is the run through the bulge, and most of a node's time there has no peak in a profile. It is spent on calls, orders, files and syncs.
A visit makes one order for each set of nodes that its cells are on. Each cell went to the emptiest three nodes of a pod, which were hardly ever the same three twice. So a visit had about a hundred orders, and each of 90 nodes wrote three files or more for it.

## The options

| option | what happened |
|---|---|
| Put crowded cells on fixed teams | Chosen. It makes all the costs of an order rarer at once, and changes nothing about how rows are stored or confirmed. |
| Append to a log in place of small files | Not built. It saves only the file's part of an order, and sweeping, scrubbing and repair would all have to change. |
| One call from the sender for all the orders of a node | Not built. The copies are two thirds of the calls, and would still go to different nodes. |
| Keep neighbouring cells together | [Tried before](0033-pods-and-siblings.md#on-400-machines). It has fewer orders because it uses fewer nodes. Teams use all the nodes. |
| Teams for every cell | Not built. Other fields have few cells, so they would gain little, and only two nodes would have all the copies of a lost one. |

A pod's nodes are sorted by rack and dealt into teams of three. One or two that are left over make teams of four, so that all nodes still fill evenly. Ninety nodes then have 46 sets.
When a load places a cell of order 7 or finer, it takes the emptiest set. A pod of fewer than 15 nodes has no teams, and nor does one with over a third of its nodes in one rack.
The nodes are listed in order. Before, the same three nodes in another sequence made another order.

Followers work placement out from the log. So an announcement that an earlier release wrote is read as another kind of entry, which still scatters.

## What it gained

Ninety nodes, five gateways and five members shared 12 cores, with their data in memory. They held a circle of 1.9 degrees in the bulge at full density, which is 53 million rows.
A night had 60 visits in 12 s, of 158,000 rows on average, all of that field. This is the first night after the load, in one run of each build.

| for a visit | scattered | teams |
|---|--:|--:|
| calls | 634 | 202 |
| syncs | 907 | 288 |
| calls repeated on another node | 36 | 1.2 |
| a node's processor time, ms | 20.8 | 8.3 |

**The last row overstates the gain.** Other work shared the machine, and there was more of it during the first run. The scattered cluster's second night, with few repeats, had 532 calls, 789 syncs and 17.3 ms.
The counts include the merges and greetings of those seconds.

We then played both builds again, one after the other, while the machine was busy with other work. These are the first and second nights.

| for a visit | scattered | teams |
|---|--:|--:|
| calls, in the second night | 547 | 216 |
| syncs, in the second night | 814 | 285 |
| calls repeated on another node | 22, 8.6 | 13, 1.2 |
| a node's processor time, ms | 18.2, 18.9 | 17.0, 14.7 |

**So the counts repeat, and the gain in time does not.** It was 7 and 22% here. Loopback and files in memory make calls and syncs cheaper than separate machines do, so only those can give the real gain.
One more night with teams is left out. Another cluster's gateways had joined it by mistake, and eight of its visits failed.

## What it costs

- One node of a team now matches all that team's rows of a visit, which is two or three times as many. The three take turns, so the load is the same. But a lone visit on an idle cluster may wait a few milliseconds longer for its join.
- When a node is lost, its two team mates take over its matches in the crowded sky, and are the only sources for repairing those cells. We did not time such a repair.
- The steward still moves single copies when it evens nodes out, and teams are dealt afresh when nodes join or leave. Nothing gathers cells onto teams afterwards. So the gain is for a sky that this release loaded, and wears off as its cluster changes.

## What we guessed wrong

[We had estimated](0244-choosing-an-order-s-first-node.md) that this would save a fifth, and had left it because siblings had gained so little. That was on 400 machines, whose nodes had no queues to shorten.
