# The records of `fits.getdata` lost their nulls and units

**How it showed.** `fits_record_array_loses_nulls_and_units.py` stored 999999 for a null, and radians as degrees.

**Cause.** They were taken for a plain NumPy array.

**Fix.** They are made into an astropy table with their columns' units and nulls. A null beside a scaling, or in arrays
of any length, is refused with the advice to pass the path.

**Test.** `test_each_library_gives_the_same_rows` in `tests/files/test_ways_in.py`.

**Cost.** A NaN or an empty string in such records is now null, as in their file. A batch that was stored wrongly in
this way is a `Conflict` if it is sent again under its key, because its rows now differ.
