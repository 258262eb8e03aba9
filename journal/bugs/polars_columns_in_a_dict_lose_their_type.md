# A Polars series of 32-bit floats became doubles

**Found by** an independent tester, in release 0.6.

**How it showed.** A dict of Polars columns was stored with doubles, so `mag >= 17.3` dropped the 17.3.

**Cause.** pyarrow takes such a series value by value, as Python's own floats.

**Fix.** A series with narrow floats is converted by Polars. Others keep the types that catalogs have for them already, which changes no answer.

**Test.** `test_a_series_of_polars_keeps_its_32_bit_floats` in `tests/files/test_ways_in.py`, which fails on 0.6.

**Cost.** None.
