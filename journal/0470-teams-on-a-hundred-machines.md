# Fixed teams and the camera on 100 machines

## The question, written before the run

[Fixed teams](0320-crowded-cells-go-to-fixed-teams.md) cut a bulge visit's calls and syncs to about a third, but one machine could not say what that gains in time, because its calls and syncs are cheap.
Nor could it say whether [the camera's collapse](0300-small-batches-on-ninety-nodes.md) is cured, because 130 processes starve on its cores. So there are two questions.

1. What do teams do to the night's p99 on the whole sky? They are the only large change to a visit since [the last run](0290-a-hundred-machines.md).
2. What rate of the camera's batches holds, and which process fills first?

The sky needs about 90 disks of 8 GiB, so no smaller cluster answers the first.

**The prediction.** The night's p99 falls from about 365 ms to between 250 and 300. The camera holds 600 batches a second on 35 gateways, and still falls behind at 1,200.

## The first run

This was commit `a2ef986c`, with the same sky and nights as the last run, on other machines of the same kind. It took about 48 core-hours. The camera's answers were checked and right. The nights' answers were not checked.

| night | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| p99 without teams, in the last run, ms | 414 | 449 | 518 | 381 | 352 | 366 |
| p99 with teams | 373 | 405 | 324 | 363 | 285 | 337 |

**Teams gained about a tenth, where I had predicted a quarter.** Calls that were repeated on another node fell from over 600 a night to between 54 and 124.

At the peak the mean machine was now idle for nearly half of the time, so the nodes were no longer full. Yet the slowest visits spent about 200 ms in the join of their last node.
I profiled nine nodes. Checksums took 17% of the visits' threads and seeking keys 12%, which led to [narrower strips](0430-narrow-strips.md).
A timeline of each core showed joins arriving in clumps, which led to [asking which node is free](0471-asking-which-node-is-free.md).
The two busiest machines also lost 38 and 47% of their time to their hosts.

The camera no longer collapsed on 35 gateways. No batch failed in either run of 40 s.

| receipts | batches a second | a visit's p50 and p99 | in a group | calls to nodes for a batch |
|---|--:|--:|--:|--:|
| ids only, in the last run | 239 of 1,200 | | 3.9 | 78 |
| ids only | 1,200 | 404 ms, 2.7 s | 6.1 | 2.7 |
| full | 600 | 270 ms, 838 ms | 6.2 | 4.1 |

At 1,200 the mean machine was 26% busy, and that of the ledger's leader 83%. Some machines that had both a node and a gateway were full for about six seconds at a time.

## The question for a second run, written before it

Three changes came of the first run, and each is aimed at separate machines: [smaller checked strips](0430-narrow-strips.md), [senders that ask which node is free](0471-asking-which-node-is-free.md), and a camera's larger groups.
Does the night now meet 250 ms, and what does the asking gain alone? It is in the senders, so one cluster can play nights with and without it alternately. Does the camera hold 1,200 batches a second with full receipts, and with a rack lost?

**The prediction.** The p99 is about 260 ms without the asking, and 230 with it. The camera holds with full receipts, at a p99 near 3 s.

## The second run

It had a new sky and other machines, and took about 49 core-hours. [The manual](0761-figures-from-before-0-5.md#on-100-machines) has its figures. **Both predictions were too hopeful.**

- Without the asking, the p99s were 295, 351 and 272 ms, against 363, 285 and 337 in the first run. That is the nearest we have to the strips' gain alone, and it is within the spread.
  The slowest visits' last join took 121, 202 and 119 ms, against 215, 202 and 189.
- The median rose from about 48 ms to between 55 and 77, with and without the asking. A middling commit took 10 to 20 ms, against 9, and routes and links were slower too.
  Slower machines would explain that, but so might a change in the code. One cluster would have to play both builds to tell.
- With ids alone, the camera's groups grew from 6.1 to 8.9 batches, and its p99 fell from 2.7 to 1.5 s, on other fields.
- With full receipts it fell behind. Several machines with both a node and a gateway were full for most of the run, while the mean machine was under half busy.
  Nodes then made 8.7 calls for rows for each answered batch, against 0.8 at half the rate. So a backlog still makes more work.

## What to try next

1. The slowest visits now spend about as long on their link as in their last join. Bytes on the wire and a log in place of small files are what is left to cut.
2. Give the camera about ten gateways with machines of their own, and [wider patches](0411-one-group-for-a-patch.md).
3. Let the holders of a group's log segment answer the match with it, so that no other node fetches it.

We did not go to 1,000 machines, because 100 do not yet meet their targets.
