# Retracting wide rows freed almost none of their room

**Found by** an independent tester of sharing.

**How it showed.** Retracting 29 MiB of cutouts from a table of 50,000 narrow rows freed 0.9 MiB.

**Cause.** A table's bytes were shared out evenly among its rows.

**Fix.** Bytes are counted by segment. One that has only retracted batches counts for nothing, and one that has none counts whole. Segments that have both are still shared out by rows, because the ledger does not know the size of each batch. So the count is still off where batches of unlike widths have been merged.

**Test.** `test_retracting_wide_rows_frees_their_room`, in `tests/cluster/test_admission.py`.

**Cost.** [A new format](0521-format-12.md), and a look-up for each segment of a space.
