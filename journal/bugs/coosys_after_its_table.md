# A VOTable's frame was ignored if it was defined after the rows

**Found by** an independent tester of the web services and files.

**How it showed.** Columns that referred to an FK4 `COOSYS` at the end of the document were stored as ICRS.

**Cause.** The rows are read as they come, and what followed them was only searched for more tables.

**Fix.** Such a document is refused when its end is reached, and so before anything is committed (`formats/src/votable/read.rs`).

**Test.** `test_a_frame_that_is_defined_after_the_rows_is_not_passed_over`, in `tests/files/test_frames.py`, was seen to fail without the fix.

**Cost.** It is refused even if those columns are not the position.
