# A coordinate in FK5 with a distance of 0 was stored at (0, 0)

**Found by** an independent tester of the clients.

**How it showed.** In the script `fk5_coordinate_of_zero_distance_moves`, such a row moved without a word, and one whose radial velocity was NaN lost its proper motion. The same table as a file was read rightly.

**Cause.** astropy converts a position, and a motion, as one vector in space. That has no direction if its length is 0, and one NaN spoils all of it.

**Fix.** For such rows, in the frames that have the origin of ICRS, only the direction and the proper motion are converted. The distance and the radial velocity are kept as they were given (`_turned_apart`, in `python/skyweave/_astropy.py`). Other rows keep exactly the values that they had. In a frame with another origin the direction does depend on the distance, so the answer of astropy stands.

**Test.** `test_an_unknown_distance_or_speed_does_not_spoil_the_rest_of_a_coordinate`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** A table with such rows is converted twice.

**Independent check.** Positions held with distances of 0, NaN and infinity. But the script `coordinates_of_unknown_distance` showed that a NaN changed the unit of a speed, which the fix had caused, and that the barycentric ecliptic frames and the centre of a `Cone` had been missed. All three are mended, and that script passes. The test has the first two, and `test_a_cone_is_centred_on_a_coordinate_of_no_distance` the third. Each was seen to fail first.
