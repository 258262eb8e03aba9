# A match with the files of a HATS margin lost its pairs

**Found by** an independent tester, in release 0.6.

**How it showed.** Rows of a margin's file were matched with that very file, and gave no pairs.

**Cause.** Files under any HATS properties were skipped if the cell in their name was far away. A margin's rows all lie outside that cell.

**Fix.** Files are skipped only if every one of them belongs to a catalog of objects or sources.

**Test.** `test_the_files_of_a_margin_are_matched_though_their_rows_lie_outside_their_cells` in `tests/test_hats.py`, which fails on 0.6.

**Cost.** A margin's files are read whole.
