# A match for the nearest few fetches only a few

## The problem

After [the last change](0400-only-the-rows-near-a-batch-move.md), the camera with full receipts still had a p99 of 3.8 s over four minutes.
Batches waited for over 300 ms in four stretches.

| seconds after the start | 2 to 20 | 132 to 136 | 156 to 162 | 202 to 210 |
|---|--:|--:|--:|--:|
| the longest wait, s | 4.2 | 0.4 | 1.5 | 0.7 |

Nodes fetched 308 rows for a batch, against 47 with ids only on another seed. A full receipt has the nearest 3 optical rows within 30".
At 5 million rows a square degree, such a circle holds 1,090 rows, and all that a stray had of them were fetched to choose three.

## The change

The request now says how many of the nearest rows are wanted. For each centre, the holder measures the rows beside it in the order of keys, four for each that is wanted.
The third nearest of those, with 0.01" to spare, gives a radius that is sure to hold the nearest three. The holder returns the rows within that.

This is right only if any row of the segment would do as a partner. So the full radius is kept if there is a condition on right rows or on pairs,
if the query does not see all the segment's versions, and in a match of a catalog with itself.

The other way was to fetch a small circle first, and a wider one for the rows that lack partners. That would serve conditions too, but it takes more round trips, and we did not build it.

## What it gained

In the test, 50 circles of 30" hold over a thousand rows each, and 2,269 rows are fetched in all.

We played `skyweave bench camera --local-nodes 10 --batches-per-second 250 --seconds 24 --seed 301 --queries-per-second 0 --light-curves-per-second 0`
once on each build, on a machine with about four times as much work as cores. Every answer was right.

| | rows fetched for a batch | servers' ms for a batch | a visit's p50 and max, ms |
|---|--:|--:|--:|
| `a7dcc68` | 1,018 | 10.58 | 141, 2,049 |
| `904fe76` | 437 | 9.56 | 136, 2,311 |

Fewer rows move, but **no gain in waits has been shown.** The waits of such a machine say little. The builds also differ by [narrower strips](0430-narrow-strips.md) and other changes,
and each load leaves other strays. The count includes the rows of log segments.

## What is still open

The four minutes have not been played since this change, and the nearest rows may not be the only cause.
The worst stretch came just after 224 million rows had been loaded, with three copies, onto one disk. In that run, servers logged 125 warnings that a peer had a slow disk
or was cut off from the ledger, against 5 with ids only. We did not keep the times of those warnings, and our attempt to profile the run gave no output.
A run that loads, rests for a minute and then plays would tell the aftermath of a load from the cost of a dense field.

## On a quiet machine

The four minutes with full receipts were played once more, on `f9addaf4` and the same seed. The p99 fell from 3.8 s to 732 ms, and the largest node from 1,266 to 714 MiB.
That build also has [groups that stay open](0411-one-group-for-a-patch.md), so the gain is not this change's alone. Their 50 ms is the likely reason that the median rose from 90 to 126 ms.
