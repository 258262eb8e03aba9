# A restore can put a space over its quota

**This is open.** **Found by** an independent tester of the fixes to the ledger.

**How it shows.** If a user has replaced wide batches by narrow ones, the same rows can count for several times as much after a restore, and new batches are denied.

**Cause.** A back-up does not hold what each batch was charged. `counted_bytes` in `crates/ledger/src/quota.rs` then shares merged bytes out by rows, with retracted ones among them.

**Test.** [`restore_puts_a_space_over_its_quota.py`](../tests/known_issues/restore_puts_a_space_over_its_quota.py), which is expected to fail.
