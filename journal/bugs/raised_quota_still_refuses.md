# A quota that had been raised still refused a batch

**Found by** a review of the design.

**How it showed.** In 12 of 16 rounds, a batch of over eight times the old quota was `Denied` just after the raise.

**Cause.** The check that ends a far too large batch early used a stale state.

**Fix.** It [asks the ledger before it refuses](../0522-only-the-latest-state-refuses.md).

**Test.** `a_batch_is_not_cut_short_for_a_quota_that_has_just_been_raised`, in `crates/cluster/tests/mishaps/behind.rs`.

**Cost.** One call to the ledger for such a batch.

**Independent check.** A developer who did not write the fix raised the quota of a full space, and at once sent a large batch with `associate` through another gateway. It was stored.

**Independent check.** A tester saved a result, sent a part of a load and began a new catalog, each of 2.5 million rows, through another gateway just after a quota of 5 MiB was raised. All six were accepted.
