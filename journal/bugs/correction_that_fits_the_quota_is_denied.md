# Correction that fits the quota is denied

**Found by** an independent tester.

**How it showed.** An upsert or a replacement that leaves a private space no fuller is `Denied`, once the space is half full.

**Cause.** The room for the new rows is checked before those that the same commit takes out are taken off (`ledger/src/commits.rs` and `gateway/src/write/admit.rs`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/correction_that_fits_the_quota_is_denied.py` is expected to fail.
