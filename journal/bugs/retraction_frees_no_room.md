# Retracting wide rows freed almost none of their room

**Found by** an independent tester of sharing.

**How it showed.** Retracting 29 MiB of cutouts from a table of 50,000 narrow rows freed 0.9 MiB.

**Cause.** A table's bytes were shared out evenly among its rows.

**Fix.** Bytes are counted by segment. One that has only retracted batches counts for nothing, and one that has none counts whole. We first stopped there, and the tester's script passed. But when we waited for the steward to merge the batches, retracting 30 MB freed one.
So the ledger also keeps the sizes of a private catalog's batches, which decide how much of a merged segment counts. It lists up to 4,096 of the largest, and takes the rows of the others to be equally wide. So it does for those that came before an upgrade or a restore. [All are listed now](../0642-one-charge-for-a-batch.md).

**Test.** `test_retracting_wide_rows_frees_their_room`, in `tests/cluster/test_admission.py`, and `a_retraction_frees_its_own_bytes_after_a_merge_and_a_checkpoint`, in `crates/ledger/tests/state/quotas.rs`.

**Cost.** [A new format](../0521-format-12.md), and a look-up for each segment of a space. Every gateway keeps three numbers for each listed batch.

**Independent check.** The count stayed right through a retraction, an expiry, a restart and `replaces`.
