# `to_pandas` raised on some nested types

**Found by** the independent search of commit 5aa71dc.

**How it showed.** Lists of fixed-size bytes or of narrow decimals, and times of day with nanoseconds, raised an error of
pyarrow's. It has no script.

**Cause.** pyarrow has no NumPy form for them.

**Fix.** Such a column is given to pandas as Arrow, with its values unchanged.

**Test.** `test_what_numpy_cannot_hold_still_becomes_a_column_of_pandas` in `tests/files/test_types.py`.

**Cost.** None.

**Independent check.** Its test fails on 5aa71dc, and passes now. No other input was tried.
