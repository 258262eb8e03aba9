# A design for small catalogs

[What was built](0970-small-catalogs-are-coarse.md) differs from this in several ways. All its figures are estimates, except the first.

## The problem

Every catalog is cut by the shared tiling, so a small one leaves a segment in every cell that it touches, and no merge can remove those. About 210 catalogs of 40,000 rows on one finely cut patch left 3 million segments, of three rows each, and ingest was then refused.
[Upkeep no longer goes through them all](0862-upkeep-goes-by-what-has-changed.md), but each still takes every gateway about 400 bytes.

## The design

Much of it is there already. A segment that was cut for a cell which has since split is read by all of that cell's children, and a node that lacks it fetches only the rows around its own cell.
So a **coarse** segment is simply one that the steward never divides.

1. **Cut coarsely.** In `Sorter::cut`, walk down from the faces, and stop at the first cell where the batch has under 256 KiB, or at the tiling's cell. The 40,000 rows above then make about 16 segments and not 14,300.
   Do this only for batches that ask for no matches, and only while the catalog is small there. A visit's receipt needs its rows on the nodes of the reference catalogs.
2. **Give it nodes.** `Placement::nodes` has none for a cell whose parts lie on different nodes. A coarse segment should take those of the first placed cell within it. Repair, merging and `health` must all ask one function for a segment's own nodes.
3. **Divide only what has grown.** `awaits_division` holds for any segment of a split cell today. It should hold only once the catalog has more than about 1 MiB for that cell. Below that, coarse segments are merged with one another as any others are.
   Rearranging and the simulation's check of healing both assume that nothing stays undivided, and must use the same rule.
4. **Undo the pile that exists** with the opposite of a division: one recipe that takes a catalog's tiny segments under a common ancestor, keeps their home rows, and makes the ancestor's margin from those of their margin rows that lie outside it. Its sources are on many nodes, as a flush's are.

## The risks

- A match with a coarse catalog makes each node of each cell fetch from one set of three nodes, across pods. That is the fan-in which once wedged flushing. A node should keep what it fetched, which is at most 256 KiB a segment, and the first match would still open many links.
- If a small catalog is matched with every visit, those three nodes serve the whole cluster whenever that cache is cold. The steward could divide a coarse segment whose traffic is high, as it splits a busy cell.
- A unit takes its left rows from a range of the coarse segment, and estimates assume that they are evenly spread. Crowded small catalogs would be costed wrongly, though never answered wrongly.

## The test

The same 210 catalogs should leave under 100 segments each, with every match equal to the reference's. The audit of thirty machines met this pile, so it is the other test.
