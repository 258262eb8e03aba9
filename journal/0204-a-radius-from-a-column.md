# A join in SQL whose radius comes from a column

## The problem

`ON separation_arcsec(...) < 3 * a.err` has no constant bound, so it was planned as a join that tries every pair, or refused if that was too many.

## The options

- **Find the greatest radius first, and use it as the constant.** This is the least code. But one row with a radius of a degree then widens every row's search, and one of two degrees cannot be answered at all.
- **Send the side that has the radius through the gateway,** as an upload whose radius is declared as its error. That needs nothing new on the nodes, but it ends at 4 GiB.
- **Let the nodes compute each row's radius, and scout the largest first.** Chosen. It is the only one that was built.

## The design

The planner bounds the limit by a sum of two expressions, each of one side. An expression of one side is its own bound. Across the sides it knows sums, constant factors, `sqrt`, `greatest` and `least`.
The condition as it was written still decides, so the bound only has to err towards too much. A null radius is 0. A NaN is infinite, because in SQL every number is below NaN.

The ledger has [extremes](0202-listing-the-outliers.md) only for declared columns, and noting them for every column would make every catalog pay. So the gateway first asks each unit for its 256 largest radii,
and builds the same extremes from those. From there on it is a match by errors, with a simpler test.

## What it gains

A thousand rows against 100,000, with radii of 1.5" to 6", take 0.05 s, which is what a constant radius takes. Trying every pair of the same tables took 17 s in the same build, whose SQL was not optimised.
Our first version missed the form that astronomers write most, `separation / error < 3`. Dividing by a negative error lets every pair pass, so such a row's radius is infinite.

One corner differs from trying every pair. If a sum of both sides under a root is negative, as with a variance of −999, the root is NaN, and SQL would pair that row with every row on the sky. Here it was paired only within the bound, until [that was fixed](bugs/negative_variance_loses_far_pairs.md).

## What it costs

The scout reads the radius's columns of the whole side, after its filters. For a few targets against a huge catalog that has the radii, that is far more than the match itself.
A constant bound in the same condition is therefore preferred if there is one. If any of that side is unreachable, no partial answer is possible, because a row there might reach anywhere.
