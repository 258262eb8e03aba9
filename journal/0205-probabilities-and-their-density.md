# Probabilities, and the density of their prior

## Where they are worked out

A pair's probability depends on all the candidates of its left row. A unit already names every right segment that its left rows can reach, so the node weighs them, and `find="best"` sends one row for each.
The other choice was to weigh on the gateway, where the answers of [spread](0161-spreading-wide-matches.md) rows meet. That would send every candidate through the gateway, and would not serve two whole catalogs.
So a match with a prior is never spread. The price is that a visit with a prior and a reach beyond the margin makes nodes fetch their neighbours' rows.

## The same bits everywhere

- The weights of a row are summed in the order of their values. That needs no identity of rows, and no order of segments can change it. The tests compare a receipt on a cluster with a match of two uploads, bit for bit.
- They are divided by the greatest before they leave the logarithm. With a completeness of 1 and candidates beyond 39 sigma, the plain formula is 0/0.
- `exp` and `log` come from `libm`, and not from the platform.

## Counting the density

The density is counted in pixels of a fixed order. Where a cell is at least a pixel, the unit's own segments have all the rows. Where the tiling is finer, a pixel has many cells, and at a low order it may be a twelfth of the sky.
Fetching all of it for each unit would cost as the square of the number of cells. But the ledger knows how many rows each segment has at home. So it counts the segments that lie wholly in the pixel and are wholly in the snapshot,
and the node counts only the others. With a filter on the right side the node must count them all, which is slow for a low order on a large catalog.

A group of batches is matched once, at its newest version. Each batch has another density in its own catalog, so such a match is left to each batch alone.

## Checks

On 95,070 pairs of a made-up field, `p_match` is within 2e-7 of NWAY's, and takes 0.28 s of processor time against NWAY's 15 s, which includes starting Python.
With the density measured, the probabilities at 10,000 stars per square degree are right within their counting errors. At a million they are too high by up to 0.02.
That field is only 3 square degrees, so many of its pixels are partly empty, which makes the density too low. With the density given, a test finds each fifth of the range right within 0.03.

## A row with a million candidates

One row's pairs may not fit in a piece, and cannot be divided among the right segments as plain pairs are. We first meant to refuse such a row. But a row with an error of a degree is just the one that must not be clipped.
So the piece hands back that row with the number of pairs that it has sent, and the next piece weighs them all again. The work grows as the square of the number of pieces for that row, and a piece has about 400,000 pairs.
