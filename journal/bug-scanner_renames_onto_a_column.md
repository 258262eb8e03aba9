# A pyarrow scanner can still lose a mask or a frame

**This is open, and can give a wrong answer.**

**Found by** an independent tester of the last fixes.

**How it shows.** A scanner gives the masked `mag` the name `g`, which the file has too. The value under the mask is stored as real. So it is for `mag + 1` beside a mask that is kept, and FK4 is stored as ICRS if `c.ra` becomes `ra`.

**Cause.** [The fix for renamed columns](bug-scanner_rename_loses_mask_and_frame.md) looks only at scanners that have a new name and drop a mask or a coordinate. A scanner does not say what its columns are made of.

**What was tried.** Nothing more, for it was found too late. Refusing every scanner that drops a mask or a part of such a coordinate is left to try.

**Its test** is [`scanner_renames_onto_a_column.py`](../tests/known_issues/scanner_renames_onto_a_column.py), which is expected to fail.
