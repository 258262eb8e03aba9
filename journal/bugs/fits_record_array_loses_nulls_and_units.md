# The records of `fits.getdata` lost their nulls and units

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `fits_record_array_loses_nulls_and_units.py` stored 999999 for a null, and radians as degrees.

**Cause.** They were taken for a plain NumPy array.

**Fix.** They are made into an astropy table with their columns' units and nulls. A null beside a scaling, or in arrays
of any length, is refused with the advice to pass the path.

**Test.** `test_each_library_gives_the_same_rows` in `tests/files/test_ways_in.py`.

**Cost.** A NaN or an empty string in such records is now null, as in their file. A batch that was stored wrongly in
this way is a `Conflict` if it is sent again under its key, because its rows now differ.

**Independent check.** Its script passes. Slices and selections of the records keep their nulls and units. Masks that
were written with `serialize_method="data_mask"` were not applied, and now are, with a case in the same test that was
seen to fail. `Table(records)` and a dict of their columns lose nulls and units before Skyweave sees them.
