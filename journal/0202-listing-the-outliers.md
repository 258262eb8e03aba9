# One fast or vague row must not widen everybody's search

## The problem

[The first design](0200-the-reach-of-moving-rows.md) planned a match from one bound for each catalog. Barnard's star moves 166" in sixteen years, so it put every cell of Gaia beyond its
10" margin, and every node fetched its neighbours' segments. With errors it would be worse: one row with an error of a degree reaches five degrees at five sigma.

## The options

| option | why not |
|---|---|
| A bound for each segment | It must be carried through every cut, flush, merge and split. And it says only that a fast star is somewhere in the cell, so the cell and its eight neighbours all go wide. |
| Separate segments for the fast rows | Every write path, repair and recutting would have to know of a second kind of segment. Whether a row is too fast depends on the query's epoch, which is not known when it is stored. |
| A bound for each block, from the outlines | It helps a node to choose blocks, but the plan is made on a gateway, which has no outlines. One NaN makes a block's outline useless. |
| Asking the nodes before each match | It adds a round trip to each receipt. It is what [SQL does](0204-a-radius-from-a-column.md), which has no other way. |
| **Listing the extreme rows in the ledger** | Chosen. |

Only the last two were built. The others were ruled out by argument, and have no numbers.

## The design

A catalog's `Extremes` have its range of epochs, one bound for its usual rows, and the keys of up to 16,384 outliers, in ranks that grow by a factor of 1.4. That is 128 KiB at most.
When the list is full, its mildest rank is dropped, and raises the usual bound. Keys say nothing of segments, so merges, flushes and splits do not touch the list, and back-ups carry it with the catalog.

A cell's plan is a list of needs. The first is the cell with the usual reach. A left outlier adds a circle around itself, and a right outlier that can reach the cell adds its own key.
A need that the cell and its margin serve costs nothing, so a fast star in the middle of a cell moves no rows between nodes. The node gets the same list, and reads an outlier's block only if a left row is near enough to it.

## What it gains

A visit of 10,000 rows was matched at five sigma with 3 million stars, without and with one star whose error is a degree. The figures are processor time on a busy machine.

| | without, ms | with, ms |
|---|--:|--:|
| the list, as first built (query at opt-level 1) | 35 | 114 |
| a far outlier is read by its key alone, blocks are chosen more finely, and single rows are picked (opt-level 3) | 17 | 17 |

The first row surprised us, for the plan was right. But the outlier's segment was a neighbour's, and margins have copies of a neighbour's rows, so the cell gave up its margins and read all its neighbours at home.
Nearly all their blocks were then read, we think because the rough choice of blocks marked the surroundings of cells a degree wide. An outlier that is too far away to be in any margin is now a slice of one key, beside the margins.
The three changes of the second row were not timed one by one. On ten nodes, a fast and a vague row in the middle of a cell make no node fetch a row, which a test checks.

## What we nearly got wrong

- The first design kept the bounds with what each column has held. A change to that voids concurrent commits, because it may change types. Each part of a bulk load brings new outliers,
  so a thousand parts would have voided each other. The extremes only ever grow and their sum needs no judgement, so a commit now carries its own, and the ledger adds them.
- We first meant to read the block of every outlier in a slice. A catalog of a million rows has 1,000 blocks and may list 5,000 outliers, so a single target would have read it all.
- A column with no unit may be given one by a later batch, which changes what the stored values mean, and so breaks their bound. For a declared column that batch is now refused.
  For one that was only recognised, the bound becomes infinite, which is slow and right.

## Direct visits

A gateway plans a direct visit before it has seen a row, so at first such a visit was matched after its commit. Now the gateway assumes that the visit is like its catalog's usual rows,
and seals that into the brief. The vouchers carry the visit's true extremes. If those go beyond the assumption, or the other catalog has changed, the pairs are found again.
Epochs are rounded outwards to an eighth of a year, so a survey pays that about eight times a year.

## What is left

- Rows that are retracted stay in the list and in the bound.
- When an outlier does cross the edge of a cell, a node that lacks the other segment fetches all of it, and not just the rows within reach.
- A batch lists 1,024 of its rows and one in 256 more. A supplement of 5,000 fast stars, sent as a batch of its own, therefore raises the usual bound although the catalog's list has room.
