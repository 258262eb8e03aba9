# A sparse catalog is counted in larger pixels

**The problem.** A pixel is looked at because it has a candidate. With only that row it counted as 38 rows a square degree, where the catalog had 1. The mean `p_match` was 0.59 where 94% of the pairs were true. It is now 0.94.

Only the last option was built and measured.

| option | verdict |
|---|---|
| Leave the candidate out, and fall back on the table's rows over the whole sky | A sparse survey of one region would seem far sparser still |
| Refuse, and ask for a density | All-sky X-ray and radio catalogs are the usual use of a prior |
| Take the smallest pixel that has 16 rows | A lone field of ten rows would be spread over a twelfth of the sky |
| **The same, but stop when a smaller pixel has too many or too few rows for chance** | Chosen |

**The answer must not depend on the cells.** The planner widens the counted area until the ledger is sure of 16 rows in it, which is at least as far as any node will go. Segments that lie wholly outside the unit's own pixels are counted by the ledger, and are not read.
A dense catalog has 16 rows in the unit's own cell, so its plan is as it was. With a condition the ledger is sure of nothing, and every row must be tested, so there the area is always that of order 5. That makes such a match read more, where cells are smaller than that.

**Three departures from the manual.** A check from the manual alone had found that the code differed from it in three ways. In each the code was the better rule, so the manual changed.

- A lone star gets its stretch's density if no gap was left out of that. Such a stretch is evenly covered, and the pixel's mean includes sky that was not observed.
- A cluster's density is never under its pixel's. Eight gaps scatter widely, and the place is already known to be over twice as dense.
- A cluster's ring needs two rows more than twice the expected number. Otherwise one neighbour would make a cluster wherever under half a row is expected.
