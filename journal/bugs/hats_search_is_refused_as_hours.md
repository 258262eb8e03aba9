# A search of a HATS catalog was refused as being in hours

**Found by** an independent tester, in release 0.6.

**How it showed.** A search from RA 0 to 22.5 of a catalog of the whole sky was refused.

**Cause.** Only the region's rows are sent, and the gateway judged their unit by their range.

**Fix.** The client marks the RA of a HATS catalog as known to be in degrees, for a search and for a match. The mark is one that no release stores.

**Test.** `test_a_region_with_the_range_of_the_sky_in_hours_is_searched_and_matched` in `tests/test_hats.py`, which fails on 0.6.

**Cost.** None.
