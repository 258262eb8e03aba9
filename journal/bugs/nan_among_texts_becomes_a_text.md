# A NaN among the texts of an ECSV file became the text `NaN`

**Found by** an independent tester of the clients.

**How it showed.** pandas marks a missing text with a NaN. In astropy's ECSV file of such a column of objects, it was read as the text `NaN`. The table itself was refused.

**Cause.** astropy writes the column as JSON, with a bare `NaN`. That is not valid JSON, so it was kept as text. In memory, pyarrow refuses a number among texts.

**Fix.** Both are now null, as any other NaN of an astropy table is (`formats/src/ecsv/values.rs` and `python/skyweave/_columns.py`). The text `"NaN"` stays text.

**Test.** `test_a_nan_among_such_objects_is_null`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** Sending such a file again, under a key that an earlier build stored it with, is a `Conflict`.

**Independent check.** Six columns of objects were sent from memory and as ECSV. A NaN became null, and the text `NaN` stayed. A NaN of numpy's `float32` among texts was still refused in memory, because pyarrow knows only Python's own. It is now null too, and the test has it.
