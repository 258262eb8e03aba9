# A `SkyCoord` in FK5 lay 25 mas from its own file

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** Precise positions lost their pairs.

**The cause.** astropy converted the table in memory, and the file was read as it is.

**The fix.** The reader makes the same turn, and agrees with astropy to a microarcsecond. Proper motions are left as they are. Plain columns that a header declares as FK5 J2000 are still taken for ICRS, in a file and in memory alike, because archives such as VizieR label ICRS so.

**Its test** is `test_a_skycoord_in_fk5_is_turned_as_astropy_turns_it_but_only_at_j2000` in [`test_frames.py`](../../tests/files/test_frames.py).

**The cost.** Such a file that an earlier release stored is now another batch. The test above, and one in `test_ways_in.py`, used to expect the unconverted values.

**Independent check.** A tester wrote FK5 coordinates at the poles, in hours, with distances and as 32-bit floats to ECSV, FITS and Parquet. They agreed with astropy to well under a microarcsecond, or 0.4 mas for the 32-bit floats, and the equinox J1975 was refused.
