# How far a match with proper motion must look

## The problem

Rows are sorted, cut and copied to margins by their stored positions. At another epoch, the two rows of a pair may be stored as far apart as the radius plus the drift of each.
Most stars drift by less than an arcsecond in sixteen years, and Barnard's star by 166". A search that is wide enough for it would have 28,000 times the area of one at 1".
Hipparcos and Gaia have 76,757 pairs at 1" as they stand, and 110,349 at Gaia's epoch.

## The design

There are three bounds. Each only errs towards too much, and one test on the moved positions decides.

1. **The plan names segments by a bound for the whole catalog.** The ledger already noted what kinds of value each column has held, on every route by which rows arrive.
   That note now also has the range of the epochs in whole years, and the greatest speed as a power of two, so that few batches change it. A reach beyond the margin takes the
   [path of wide radii](0161-spreading-wide-matches.md). Where no bound is known it is infinite, so a path that forgets to pass it on is slow and not wrong.
2. **Blocks, and runs of 64 rows, are passed over** if they are beyond that reach of the whole other side.
3. **The join puts the other rows in classes by their own drift,** which grow by a factor of four. Each two classes go through the ordinary join, at a radius for those two.
   So a fast row widens the search of its class only. A class that reaches over two degrees is tried against every row, because windows of keys are not proven so far.

Errors can use the same three. A row's k sigma adds to its drift, and a column of errors gets the same kind of bound as a column of speeds.

## What it costs

A million stars with a median speed of 5 mas/yr were matched at 1" with themselves sixteen years later, in an embedded store. The figures are the least processor time of four runs,
without and with three stars as fast as Barnard's. The machine was busy and our crates were at opt-level 1, so only the ratios mean anything, and those roughly.

| | plain, ms | at an epoch, ms |
|---|--:|--:|
| at first | 107, 107 | 1,281, 858 |
| with a series for small angles, and fewer copies of columns | 98, 96 | 795, 1,008 |
| also passing over blocks and runs that are out of reach | 85, 70 | 315, 315 |
| then, 10,000 targets | 12, 13 | 57, 68 |
| then, 100 targets | 4, 4 | 13, 22 |

We guessed that the trigonometry was the cost, and the second row shows that it was not. A profile put the sorting into classes first. The reach was past the margin,
so each cell was sorted again for each of its neighbours, although only a strip along their edge could match.

The join still costs about four times the plain one, and the aim is 1.5. It reads three more columns, and copies each row twice: once as a track, and once into its class.

## What is not solved

The first two bounds are the catalog's. One fast star therefore sends every cell down the wide path, and makes a few targets read more blocks, as the last row shows.
On a cluster, a match of two whole catalogs then fetches the neighbouring segments. We have not measured that.

- **A bound for each segment** would mend it only where fast stars are rare. We expect many cells of a million Gaia rows to have a star that leaves a 10" margin in sixteen years. It also has to be carried through every merge and flush.
- **Coarse segments for the fast rows,** which every node keeps, would mend it everywhere. This is the next step.
- **A bound for each block** could come from the outlines of the three columns, which are stored already.

None of these was built or measured. [A list of outliers](0202-listing-the-outliers.md) has since replaced the first two bounds, and [the join was rebuilt](0203-what-a-moving-join-costs.md).
