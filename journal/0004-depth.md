# How deep the tiling goes

## The problem

Density runs over three orders of magnitude. A cell is the unit of placement and of parallel work, so
cells must be small in the bulge, but every cell costs margin copies, a ledger record and a request.

## The options

On the reference sky at full density, with a margin of 10":

| rule | cells | margin copies | the bulge alone |
|---|--:|--:|--:|
| at most 125,000 rows | 47,004 | 4.79% | 10.4% |
| at most 250,000 | 23,847 | 3.44% | 9.8% |
| **at most 500,000** | **11,727** | **2.36%** | **5.0%** |
| at most 1,000,000 | 6,009 | 1.71% | 4.2% |
| at most 500,000, and order 6 or deeper | 53,898 | 2.64% | 5.0% |

A fixed depth was not run: at order 3 one cell would have over a hundred million rows, and the order
that suits the bulge, 8, has 786,432 cells.

## The choice

**500,000 rows, counted over all catalogs.** It is the smallest size that keeps the bulge within 5%. A
cell's column of 4 MB is then sorted within a core's share of the cache, and 20M by 7M rows make about
150 cells, enough for 32 cores to finish together.

**In a cluster, also at least 32 cells for each node:** order 3 for 20 nodes, and order 6 for 400. Rows
alone would leave the sparse sky in a few huge cells, and a telescope that stares there would load three
nodes. That floor costs 0.3% more copies. The 32 is not tuned; it trades even heat against a visit's
fan-out, and wants measuring at full size.

## One tiling that is only refined

A tiling for each catalog has to be aligned for every match, and cannot put matching cells on one node.
With one tiling the worry was that two batches might split a cell differently at once. They cannot: any
two refinements of a quadtree have a common one. So the tiling needs no lock and no version, and is
derived from the cells that segments name.

The price is that an old segment stays as large as it was cut, and each of its descendants reads it. A
descendant takes a range of it, so that costs a binary search and nothing more until cells must move.

## Below the deepest cell

A crowd that overfills a cell of order 10 gets several segments for that cell. Units are then divided by
rows, and a unit whose answer outgrows 16 MiB hands back its rest in two halves.
