# A restore could put a space over its quota

**Found by** an independent tester of the fixes to the ledger.

**How it showed.** A user had replaced wide batches by narrow ones. After a restore the same rows counted for several times as much, and new batches were denied.

**Cause.** A back-up did not hold what each batch was charged. `counted_bytes` in `crates/ledger/src/quota.rs` then shared merged bytes out by rows, with retracted ones among them.

**Fix.** The charges travel with a back-up as they do with a checkpoint, and the entry of a restore has them (`Charges`, in `crates/ledger/src/sizes.rs`).
An entry that ends before them is read as having none. A back-up of 5727d02d has none either, and counts as its own store does after an upgrade.

**Test.** `test_a_restore_keeps_what_each_batch_was_charged`, in `tests/backup/test_quotas.py`.

**Cost.** About 40 bytes of a manifest for each batch of a private catalog.

**Independent check.** A cluster's private space, after about 4,700 batches and replacements under kills, counted for the same bytes as its restored back-up, before and after further retractions.
