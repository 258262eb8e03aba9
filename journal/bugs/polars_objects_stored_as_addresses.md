# A Polars column of objects was stored as memory addresses

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `polars_objects_stored_as_addresses.py` was acknowledged, and stored eight meaningless bytes for each
value.

**Cause.** Polars hands such a column to Arrow as its pointers.

**Fix.** Its values are converted as those of a Python list are. Values that Arrow cannot hold are refused.

**Test.** `test_the_objects_of_polars_are_stored_by_their_values` in `tests/files/test_ways_in.py`.

**Cost.** A catalog that was begun with such a column has it as bytes, and refuses the real values.

**Independent check.** Its script passes. Arrays, ids and a lazy frame gave their values, and quantities were refused.
If the caller has already called Polars' `to_arrow()`, the addresses arrive as plain bytes with no mark, and were stored.
That is [now refused](polars_to_arrow_gives_addresses.md).
