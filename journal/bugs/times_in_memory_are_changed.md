# Some times in a list or a NumPy array were changed on their way in

**Found by** a developer or a checker (the record does not say which).

**How it showed.** In a list or a column of objects, a datetime after a date lost its time of day, a `-99` among datetimes became a time in 1969, and pandas'
`Timestamp`s lost their nanoseconds. An array of `datetime64[10s]` was read as seconds, and a `NaT` in a masked array was stored as a time. All that was silent.
NumPy's complex numbers and its `StringDType` were refused, though a file's complex numbers are read. It has no script.

**Cause.** pyarrow forces every object into the type of the first, and overlooks the count in a unit of time. It looks for a `NaT` only if it is given no mask.

**Fix.** An object that the column's type would change is refused (`python/skyweave/_nested.py`). NumPy's arrays are put in a form that pyarrow reads rightly
(`python/skyweave/_columns.py`).

**Test.** `test_times_that_the_type_of_the_first_would_change_are_refused` and `test_the_rarer_types_of_numpy_keep_their_values` in `tests/files/test_ways_in.py`, which were seen to fail first.
A first form of the fix gave every column of pandas' times its precision as a unit, and missed steps of `10s` in a list and a time of day with a zone. Those are mended and tested there too.

**Cost.** A column of Python's dates or times is gone through once more, in Python. A batch that had such a changed value is refused, or is a `Conflict`, if it is sent again with its key.

**Independent check.** About forty columns, most of them of times, were sent in lists, NumPy, pandas, Polars and astropy, to this build and to 5aa71dc. That found the three faults named above, which were seen to be gone
after the mending. No column that 5aa71dc had stored rightly was newly refused. The test was later run on 5aa71dc, where all ten cases of its first test, and five of the seven of its second, failed.
