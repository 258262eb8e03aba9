# A full store was not freed by retracting its batches

**Found by** an independent tester of the operator's tools.

**How it showed.** Visits filled a store's disk. All were retracted and expired, yet it kept 108 of its 116 MiB.

**Cause.** A merged segment went only by being rewritten, and nothing is rewritten on a disk that is nearly full.

**Fix.** Expiry gives up a merged segment at once if every batch from its first to its last has been retracted (`expire` in `ledger/src/catalog.rs`). Entries of earlier formats do as they did.

**Test.** `test_a_merged_segment_that_has_no_other_rows_goes_without_room_to_rewrite_it`, in `tests/backup/test_expired_retractions.py`.

**Cost.** Each expiry goes once through the retractions that have not expired. A segment that keeps some rows still needs room for its rewrite, so on a full disk, retract a run of batches from the oldest on.
