# A position is moved from another's epoch

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A catalog from VizieR kept one epoch, and its second position was moved from that. And if a statement moved only the declination, the RA kept its file's epoch, so the star was moved twice.

**The cause.** The epoch that a file declares for a column was dropped when that was stored. It was read from the RA alone.

**The fix.** A column that has another epoch than the catalog's position keeps it, and is refused beside the column that was made for that position. A statement drops the epoch once either half is computed.

**Its test** is `test_no_position_is_moved_from_the_epoch_of_another`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** Of the formats, only Parquet keeps a second position's epoch. That is among the known issues.
