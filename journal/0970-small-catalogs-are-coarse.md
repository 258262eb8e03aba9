# Small catalogs are coarse

## The problem

Every catalog is cut by the shared tiling, so a small one left a segment in every cell that it touched, and no merge could remove those. About 210 catalogs of 40,000 rows left 3 million segments, and ingest was then refused.
The audit of thirty machines met the same pile, made by catalogs that it fills with visits and then drops. [An earlier entry](0865-a-design-for-small-catalogs.md) has a design, of which this keeps the idea: a *coarse* segment is one of a cell that has split, which the steward does not divide.

## The options

| how segments become coarse | |
|---|---|
| Cut each batch coarsely, as the design had it | The audit's batches ask for matches and go straight to the nodes, and flushes cut by the tiling too. Each of the three routes would need the rule, and none would help a store that has the pile already |
| **The steward gathers them** | Chosen. One rule serves every route, dropped catalogs and old stores, and a visit's path does not change. A catalog's first batch is also cut coarsely by the same function, since that is how most small catalogs come |

| which nodes have one | |
|---|---|
| Those of the first placed cell within it | Which cell is first changes when another is placed, and repair is not told of that. Not built |
| **Any that are safe** | Chosen. That is already so for a saved result's segments. If all its cells are on the same nodes, it is on those |

| how a query finds its rows | |
|---|---|
| The ledger lists the cells that have any | That is a new field in every segment, and most of the bytes that were to be saved. Not built |
| **It looks in every cell under it** | Chosen, so no plan changes. To bound the waste, at least one of those cells in eight must have rows |

## The rule

All of a catalog's segments within one cell become one if they have 256 KiB at most, that cell has 16 or more of the tiling's, and those average under 4 KiB. It is divided again at four times those sizes.

A gathering keeps each old segment's home rows. Of the copies in their margins it keeps one for each row outside the cell, and tells rows apart by version and place. It must take *all* the segments within the cell.
Each row is in exactly one segment on the way from a face to any cell near it, and taking only some could put a row on that way twice.

Two kinds of catalog stay fine, for a match with a coarse segment has to fetch it.

- **Those that any of the latest batches was matched with.** A coarse one is divided as soon as a visit asks for it, so receipts stay on their cells' nodes. This replaces the design's rule about traffic.
- **All of them, until the store is crowded,** which is when its cells times its catalogs come to 100,000.

## What failed

The first build had no second exception. Two tests then failed, rightly: in a small store, rows moved between nodes for a narrow match, and were no longer spread evenly. So the promise of locality now holds wherever it is cheap.
We thought of counting the segments to tell a crowded store. But gathering lowers that count and dividing raises it, by tens of thousands at once, so the two could have alternated for ever. Cells times catalogs depends on neither.

A cell's work went to the nodes that had most of its segments' rows. For a coarse segment of 3,000 rows beside cells of 40, those were its own three nodes, which then fetched the whole of the other catalog. A match cost the nodes 1.6 to 1.9 s where it had cost 0.55.
A small segment now counts only for its share of each cell.

## What it gained

These are single runs on 20 local nodes, with our crates at the lowest level of optimisation, on a busy machine. The patch had 15,500 cells, and each catalog 40,000 rows.

| | before | after |
|---|--:|--:|
| cells in which a catalog has segments | 14,800 | **17 to 19** |
| processor time to store one, on all servers | 1.06 s | 0.21 s |
| four that came with matches, and so were cut finely | 59,000 segments for ever | gathered within 8 s, for about 10 s of the nodes' processor time |
| to read one, on nodes and gateway | 0.62 s | 0.43 s |
| to match two of them | 0.85 s | 0.49 s |

In 150 seeds of the simulation, 105 had gatherings, 785 in all, and every answer was right.

## What is left

A catalog with rows in under an eighth of the cells around them still has a segment for each. So do those that visits are matched with or that have withdrawn rows, and all catalogs of an embedded store.
A query of a coarse catalog still has a unit for each cell of the tiling.
