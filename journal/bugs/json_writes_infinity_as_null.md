# TAP and xMatch wrote infinities and NaNs as null in JSON

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `json_writes_infinity_as_null.py` showed it. They could not be told from each other, or from a
missing value.

**Cause.** JSON has no number for them, and Arrow's writer puts null.

**Fix.** They are the strings `"Infinity"`, `"-Infinity"` and `"NaN"`, as in PostgreSQL's JSON, also inside lists and
structs (`web/src/floats.rs`).

**Test.** `test_json_tells_infinities_and_nans_from_nulls` in `tests/web/test_tap.py`.

**Cost.** The format changes: a client may find these strings in a column of floats.

**Independent check.** Its script passes. Half floats, lists, arrays, structs and a dictionary kept their infinities,
NaNs and nulls apart.
