# A scanner that renamed a column lost its mask or its frame

**Found by** an independent tester of the fixes.

**How it showed.** A pyarrow scanner called astropy's masked `mag` by the name `g`, and the hidden -99 was stored as a real value. Another called the `c.ra` and `c.dec` of a coordinate in FK4 `ra` and `dec`, and they were stored as ICRS.

**Cause.** Masks and frames find their columns by name. [An earlier fix](scanner_renames_radians.md) looked only for lost radians and hours.

**Fix.** A scanner that has a new column is refused if it leaves out a mask, or a part of a coordinate while the notes name a frame that is not read as ICRS (`_check_nothing_is_lost_by_renaming`, in `python/skyweave/_datasets.py`).

**Test.** `test_a_scanner_does_not_lose_a_mask_or_a_frame_by_renaming`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** A scanner does not say where a new column comes from, so one that renames an innocent column and drops a masked one is refused too. Only the scanner itself is checked, and not a table or a reader that was made from it.

**Since then** this fix and its test have been replaced by [a rule that does not guess from names](scanner_renames_onto_a_column.md).
