# The ledger judges nearness to a few arcseconds

## The problem
A group's objects stand unless another group has founded one within the radius since its match. The ledger first judged that by
footprints of half a degree, so a camera's neighbouring detectors voided each other on different gateways.
[The first remedy](0165-lasting-objects.md) left that rule alone. The gateway compared exact keys, and proposed the same files again.
That saved the work but not the calls: of k gateways on one field, the last needed k entries in turn. Within a gateway, groups that shared
a half-degree cell still ran one after another, and all the groups of one visit do.

## The options
Only the last was built. The sizes and chances are worked out for 55 to 200 rows on a detector and a radius of 1", and were not measured.

| what an entry says of its rows | bytes a row | why not |
|---|--:|---|
| their keys | 9 | every gateway reads every entry |
| the cells of 13" within reach | 2 | up to two false conflicts along the border of each patch |
| the nine cells of about 2" around each row | 12 | larger than the keys |
| **only each row's own cell, just wider than the radius** | 2 to 3 | chosen: the follower adds the neighbours |

`Spots` holds those cells as differences of their indices. A batch of more than 16,384 rows gets larger cells. The comparison descends the two
trees together, and only where both have rows nearby, so its work grows with their common border. It uses integers alone, because every
follower must reach the same verdict.

The state keeps the last 1,024 foundings, or 131,072 cells, and checkpoints have them. For a match that is older, the ledger falls back on
the companion's segments. Without that, a large visit that takes seconds would be voided by a camera on the other side of the sky.

This removed the second proposal and its loop. A group takes three calls in turn before its batches are acknowledged: the match with the
objects, the staging and the entry. That is one more than a group without objects.

## What objects cost
`bench camera --seconds 8 --scale 0.01 --columns 3`, with no queries, on ten nodes and five gateways that shared five busy cores. Each line is one run
of an optimised build, and every answer was right. Times and calls are for a batch, in nodes and gateways together.

| batches a second | objects | groups | redone | waited in their gateway | joined the queue | ms | calls |
|--:|---|--:|--:|--:|--:|--:|--:|
| 400 | no | 365 | | | | 4.2 | 2.0 |
| 400 | yes | 379 | 0 | 0 | 0 | 6.2 | 2.6 |
| 1,200 | no | 835 | | | | 5.9 | 2.8 |
| 1,200 | yes | 896 | 41 | 200 | 85 | 9.6 | 4.6 |

Those cores could not bear 1,200 a second either way: they answered 550 without objects and 335 with them. Visits were then 20 s late, so
several of one field were under way at once, and those are true rivals. Objects add about half to the cost of such narrow batches.

## What the review found besides
- One batch that another gateway had stored voided its whole group, which was then halved again and again. That is just what a failover
  causes. The gateway now asks the state which batches have a foregone verdict, tells them, and tries the rest together.
- A back-up had the negative numbers of unflushed log segments. They are now translated as they are shipped.
- `receipt.objects` of a resend could be read from a later catalog with the same name and key. It is now `NotFound`.
- The companion's columns were declared without nulls, so `keep="left"` against it was an internal error. No test had tried that.
  The simulation met it in 58 of its first 60 seeds, because it reads every catalog in that way at the end.
- A save that lost its name to a catalog with objects was told to set `associate`, and not given its `Conflict`. Two seeds of 100 met that.
