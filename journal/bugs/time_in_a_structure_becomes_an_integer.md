# pandas got a bare integer for a time inside a structure

**Found by** an independent tester of the clients.

**How it showed.** `to_pandas` gave a structure's time or duration in nanoseconds as its count.

**Cause.** pyarrow does that, because Python's own times end at microseconds.

**Fix.** Such a column is made of pyarrow's Python values, which are pandas' `Timestamp` and `Timedelta` (`python/skyweave/_frames.py`).

**Test.** `test_a_time_in_a_structure_comes_to_pandas_with_its_nanoseconds`, in [`test_nested_columns.py`](../../tests/test_nested_columns.py), fails without the fix.

**Cost.** Lists in such a column are Python's, and not NumPy's.
