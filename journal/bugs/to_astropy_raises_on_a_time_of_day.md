# `to_astropy` raised pyarrow's error for a time of day

**Found by** an independent tester of the clients.

**How it showed.** `CAST(seen AS TIME)` of a time in nanoseconds could be read by pandas, but not as an astropy table.

**Cause.** Python's times of day end at microseconds, and pyarrow refuses to cut them.

**Fix.** A column that has such digits becomes text.

**Test.** `test_astropy_gets_every_digit_of_a_time_of_day`, in `tests/test_whole_values.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester tried nulls, lists and lists of a fixed size, which kept every digit. **One small hole was found.** Inside a structure, such a time was silently cut to microseconds, as it is by 5727d02d. That [is mended](time_in_a_structure_loses_nanoseconds.md).
