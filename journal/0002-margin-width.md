# How wide the margin is, and how it is drawn

## The problem

A match is local only if its radius is within the margin, and every row in a margin is stored, sent
and checksummed once more. The budget is 5% of the rows. Other systems have also lost pairs here, by
filtering margins with exact geometry that was not quite exact.

## How it is drawn

A face of HEALPix has two coordinates, and one radian on the sphere changes neither by more than 1.021
in the equatorial belt, or 1.452 anywhere. So a row is copied to whichever cells touch a square of keys
around it. That takes integers only, about 5 ns a row, and the join's windows come from the same
function: there is one bound to get right. Shrinking either constant by 1% fails the tests.

The alternatives were not built. A ring of finer cells, as in HATS, rounds the width up to a power of
two. A true distance to the cell's curved edge saves at most a third of the copies in the polar caps and
next to none in the belt, where the bulge is, and it is the code that has lost pairs elsewhere.

## How wide

Copies as a percentage of rows, on the reference sky at full density (2.7 billion rows in two catalogs).
The tilings come from every row. The percentages come from a sample of 0.5%, or 10% of the bulge patch.

| sky | rows a cell | 2.5" | 5" | **10"** | 20" | 60" |
|---|--:|--:|--:|--:|--:|--:|
| whole | 125,000 | 1.18 | 2.37 | 4.79 | 9.76 | 14.2 |
| whole | 250,000 | 0.85 | 1.71 | 3.44 | 7.00 | 12.6 |
| whole | **500,000** | 0.59 | 1.18 | **2.36** | 4.77 | 10.6 |
| whole | 1,000,000 | 0.43 | 0.85 | 1.71 | 3.45 | 8.88 |
| whole, order 6 or deeper | 500,000 | 0.66 | 1.32 | 2.64 | 5.34 | 12.4 |
| 1° around the galactic centre | 500,000 | 1.25 | 2.49 | 4.98 | 10.1 | 15.5 |

Counted over every row rather than a sample, the default copies **2.362%**.

**10".** It is the widest that stays within 5% on a large cluster's tiling, and even on the bulge alone.
It covers matches at 1" to 10", and mutual matches to 5". Galaxy matches at 30" or 300" are beyond any
affordable margin; they take the wide path, which is exact.

## Crowds

Cells stop splitting at an edge of 20 margins (order 10, for 10"). A row's square then touches at most
four cells, so there are at most three copies of a row, even for a pile on a corner.

## Wrong guesses

- *That a margin of 0 needs no such limit.* Keys are rounded, so the square is never empty, and with
  cells of order 29 a row at a pole got 15 copies. The limit now counts any margin as 2 mas at least.
- *That there was room to spare.* The whole sky has; the bulge alone is at 4.97%. Halving the size of
  cells would double that.
