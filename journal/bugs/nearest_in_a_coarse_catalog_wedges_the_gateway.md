# A match with no radius kept a gateway from answering anybody

**Found by** an independent tester.

**How it showed.** Two coarse catalogs of 3,000 rows were matched with `find="nearest"` and no radius. The call timed out, and the gateway went on planning it for minutes. After three such calls, nobody's query was answered.

**Cause.** To find the right segments near one left cell, the plan went through the tiling's cells within a distance. A coarse segment serves thousands of those, and there are as many left cells, so the work grew as the square of the tiling.
A request is bounded by the segments that it names, which were few, so nothing made the planning pause.

**Fix.** The search goes through the catalog's own segments (`homes_near` in `ledger/src/segments.rs`), so its work grows with what it names. Segments that the query's version cannot see are left out once, beforehand, for they cost work and are never named.
The gateway also yields between the requests of such a match, which lets its deadline end it.

**Test.** `test_no_radius_is_planned_by_the_segments_however_many_cells_they_serve`.

**Cost.** None. A receipt always has a radius.
