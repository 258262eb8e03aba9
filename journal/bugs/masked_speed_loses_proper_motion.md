# A masked radial velocity erased the proper motion of a coordinate in FK5 or galactic

**Found by** an independent tester of the clients.

**How it showed.** An outer join of astropy tables masks the speeds and distances that some stars lack. In a `SkyCoord` in FK5, such a star's proper motion was stored as null, and with a masked distance its position was null too.

**Cause.** astropy converts all the parts as one vector, so one mask covers them all. [The fix for a NaN](fk5_coordinate_of_zero_distance_moves.md) did not look for masks.

**Fix.** Rows with a masked part are converted apart too (`python/skyweave/_astropy.py`).

**Test.** `test_an_unknown_distance_or_speed_does_not_spoil_the_rest_of_a_coordinate`, in `tests/files/test_ways_in.py`, now has masks, and was seen to fail without the fix.

**Cost.** Sending such a table again, under a key that an earlier build stored it with, is a `Conflict`, for it now has more values.

**Independent check.** The distance, the speed, one proper motion and the RA were masked in turn, in ICRS, FK5 and FK4. A masked distance or speed spoiled nothing else, a masked proper motion left the position whole, and a masked RA was refused.
