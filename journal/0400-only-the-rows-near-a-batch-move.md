# Only the rows near a batch move between nodes

## The problem

The camera's p50 was 70 to 90 ms, but its p99 was 2.3 s with ids only and 5.9 s with full receipts. [We suspected](0310-why-the-camera-stalls.md)
the large segments that a load leaves on other nodes than its cells' parts, until the steward has divided them. We call those **strays**.

This time we recorded each fetch of a stray of over 4,096 rows, with a temporary line in the new code. The load had one row in a batch:

```sh
skyweave bench camera --local-nodes 10 --ids-only --detection-scale 0.002 --columns 12 --batches-per-second 2400 --seconds 16 --seed 302
```

| | fetches | rows in those segments | the same, counting each once for each node | rows that were needed |
|---|--:|--:|--:|--:|
| receipts, optical catalog | 127 | 24,877,991 | 6,103,899 | 142 |
| receipts, infrared catalog | 97 | 3,954,375 | 1,463,483 | 23 |
| queries | 7 | 1,311,800 | 1,311,800 | 4 |

So the suspicion was right. The table also shows why a better cache had not helped: even a perfect one would have moved 7.6 million rows for the 165 that the receipts needed.

Reading the code showed a second cost. A node learned that it lacked a segment only by failing to answer. It then looked for damage,
by checking the whole of every needed column of its *own* segments, and it did that for each request.

## The options

| | for | against | |
|---|---|---|---|
| keep whole segments in a better cache | a small change | 7.6 million rows still move | built earlier, and no cure |
| fetch the rows in and around the unit's cell | serves any number of left rows | a batch still waits for a whole cell's rows | built, for many left rows |
| fetch the rows near the left rows | a batch costs what its rows cost | one more round trip for each table, and nothing to keep | built, for few left rows |
| send the match to the stray's own nodes | no reference row moves | nearest, mutual and unmatched rows would have to meet on the gateway, and a statement's stage cannot wait for that | not built |
| divide sooner | strays last less long | it takes the disks from visits, and the first visit can always come sooner | not built |

Nodes already fetched excerpts of log segments, and renumbered their units to match. Strays now take the same path, so the planner and the join are unchanged.

1. A node asks its store's index which segments it lacks, before it answers. It looks for damage only after a failure.
2. If a large stray is only searched, and has at least 16 rows for each left row, the node sends the left rows' keys and the radius to a holder.
   The holder reads the blocks of keys that those circles touch, and returns the rows in them.
3. Otherwise the node asks for its cell, with a rim as wide as the radius.
4. It still fetches and keeps whole segments if they are small, if the rows move or have errors, if the match has no radius, or if many left rows reach beyond the margin.
   Both caches now have one shard, so that a large item can be kept at all.

## What it gained

In the run above, nodes fetched 3 rows for a batch, where they had fetched 1,977.

These are release builds on a quiet machine of 32 cores, with at most 0.2% stolen. Each row is one run at 1,200 batches a second. No call failed, and every answer was right.
`a7dcc68` is this change, and `16ca3b8` is its parent. The runs of `9183c3c` were [made earlier](0292-the-loads-on-a-quiet-machine.md), so other changes lie between. The script is on the branch `strays-trial`.

| load | build | a visit's p50, p99 and max, ms | the p99 of each quarter, ms | servers' ms for a batch | rows fetched for a batch |
|---|---|---|---|--:|--:|
| full receipts, 40 s, seed 302 | `16ca3b8` | 740, 7,796, 7,850 | 298, 1,433, 7,850, 7,355 | 9.79 | 5,642 |
| | `a7dcc68` | 92, 1,161, 1,303 | 857, 210, 1,303, 204 | 6.27 | 620 |
| ids only, 240 s, seed 302 | `9183c3c` | 69, 2,300, 3,100 | | 4.49 | |
| | `a7dcc68` | 72, **151**, 276 | 183, 134, 166, 151 | 4.53 | 47 |
| full receipts, 240 s, seed 301 | `9183c3c` | 89, 5,900, 6,900 | | 6.92 | |
| | `a7dcc68` | 90, **3,756**, 4,153 | 4,095, 243, 1,112, 402 | 6.20 | 308 |

With ids only, the stall is gone. [With full receipts it is not](0401-the-nearest-few-of-a-stray.md).

Of the 4.53 ms with ids only, nodes took 2.23, gateways 2.02 and the ledger 0.28. At 3,500 batches a second for 30 s, they took 1.53, 1.82 and 0.18, and the p99 was 683 ms.
So a gateway's cost is nearly all for the single batch, and larger groups hardly lower it. That run used about 18 of the 32 cores, the sender's included. We did not find what held up its slow visits.

## What we guessed wrong

We expected the cure to bring the 4.49 ms under the target of 4. It did not move: the stalls were too short to matter in a mean over four minutes.

We also expected it to cure both kinds of receipt, for we had not worked out how many rows a circle of 30" holds in the bulge.
