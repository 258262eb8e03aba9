# What a request may hold

## The problem

Two calls could make a gateway hold any amount of memory. The client then tried the next gateway, so one call ended them all.

- **A receipt.** The gateway collected all of a batch's pairs before it answered. A visit of 10,000 rows at 600" has
  500 million pairs with a crowded field, which is 12 GB. Anybody who could read could ask for that receipt again.
- **A plan.** While a replica is down, a cell's batches are not merged. A self-match then had a unit for each left segment,
  and each unit named every right segment.

## Receipts

| option | for | against |
|---|---|---|
| Collect the pairs under a budget, and leave them out past it | the smallest change | Whether a visit gets its pairs would depend on what other visits are doing. The acknowledgement still waits for the matching |
| Spill them to the gateway's disk | any size works | It writes 12 GB that the client can't hold either |
| **Acknowledge first, and stream the pairs** | The gateway holds a few pieces. The sender learns of the commit even if matching fails | The client needs a limit of its own, and a way to read the pairs later |

I built only the third. The client gathers up to 256 MiB. Past that, or past its timeout, it returns the receipt without pairs,
and reads them when they are asked for. That needed no new kind of call: a query may now name one batch as its left side.
Looking a receipt up uses the same query, so a reader no longer gets a visit's priority on the nodes.

Streaming alone does not bound memory, because 256 visits can each have 48 requests under way, and a piece may be 16 MiB.
To set 16 MiB aside for each would let about twenty requests run at once, and the night would wait. So a receipt's piece is
cut off at four times the pairs that its rows are expected to have, and that much is set aside. A node charges the same
amount when it admits a delivery on the direct route. My first estimate allowed each row one counterpart. A review pointed out that a catalog
of detections has many for each star, and that such visits would always have been matched twice. A piece now has room for 32 for each row.

| one visit of 10,000 rows at 600", then a reader's look-up | before | after |
|---|---|---|
| largest gateway | past 4 GiB, all five in turn | 257 MiB |
| the sender gets | an error | its receipt, in about 1 s |

**What it costs.** `receipt.matches[name]` can now raise, where `ingest` used to. It raises the same `OutcomeUnknown`, so a
sender who does both in one `try` sees no difference, except that the reading has a timeout of its own.

## Plans

I guessed that the memory was still the problem. It was not: an earlier change had made neighbouring units share their list of
right segments. But the time was still the square, for two reasons. Each unit was a request of its own, which named and opened
every right segment again. And each left segment was joined with each right one.

Now a cell's small units share a request. The node sorts their left rows into one run, and joins that with each right segment once.
If the answer does not fit in a piece, the units are handed back and asked for in halves.

| batches of 10 rows, self-matched, with a replica down | before | after |
|---|--:|--:|
| 1,000 | 1.6 s | 0.2 s |
| 2,000 | 7.3 s | 0.4 s |
| 8,000 | timed out at 30 s | 1.1 s |

These are single runs on a busy machine. I considered sorting the right side together instead. But what is left over from a piece
names right segments, and no other node would know a run that exists only in one node's memory. The left side has the same
difficulty, which is why a gathered run is answered whole or not at all.

## What else is now charged

- The list of segments in each request, to the query's answer memory. A query plans its next request only when the last has been given memory.
- A plan's list of cells, to a stock of its own. It is not working memory, because an upload fills that to the brim before the plan is made.
- The requests that wait on a node, by their size and not only by their number.
- A survey for a partial answer asks about 30,000 copies at a time, where it used to list the whole catalog.

## Work that outlived its call

A search for more such calls found one that took no memory. A pile of rows inside a ring of rows just beyond the radius has no pairs, but
every row of the pile must be measured against the ring. The join gave up its core after so many *candidates*, and its tree offered none, so
one piece ran for minutes after its caller had gone. Now every measured distance counts, and a piece ends after about a second.
My first fix counted only the distances to rows, and the script still failed: nearly all the time went to the bounds of the tree's boxes.

A visit that is still being matched after a second takes its turns as another user would, so that it leaves other visits half of each core.

## What it cost the night

Old (`63309cb`) and new took turns, three times each, on an otherwise idle machine of 32 cores. Each played a night of 12 s with
queries on ten local nodes, at scale 0.01 with a new seed, and with its data in memory. Every answer was checked. The new code had all of this
entry, and of 0057 to 0062, but not the limits of 0063.

| | old | new |
|---|---|---|
| 330 small visits, p50 / p99 in ms | 11.1 / 33.3, 9.7 / 27.8, 9.7 / 21.3 | 9.6 / 22.7, 10.1 / 23.7, 10.3 / 29.2 |
| 200 visits of 40,000 rows, p50 / p99 in ms | 21.5 / 105.5, 16.9 / 87.1, 17.9 / 85.2 | 15.7 / 87.0, 16.5 / 94.9, 19.4 / 101.6 |
| their processor seconds for a million detections | 2.18, 1.71, 1.77 | 1.63, 1.63, 1.81 |

The median p99 of the large visits is 9% worse, which is inside the old code's range. Three runs cannot tell the two apart.

## What is left

The segments themselves still pile up when small visits come faster than they are merged, and every gateway tracks each one.
That is a matter of the write path's design, and no budget on a request cures it.
At 280 small visits a second for a minute, with one core for each process, none now passes 4 GiB, but the largest reaches 2.0 GiB. In two runs
the p99 of the visits was 3.0 and 2.0 s, and that of the queries 15 and 24 s.
