# A query at an old version denied a key that had been acknowledged

**Found by** a review of the journal's open failures, after `test_a_batch_is_not_found_at_a_version_that_lacks_it` had failed a run of CI.

**How it showed.** Just after a batch was acknowledged, another gateway was asked for it at an earlier version. It said that there was no such key, and not that the batch came later.

**Cause.** A query with `at` was planned on whatever state its gateway had, if that reached the version. We had reasoned that an old version never changes. Its rows do not, but its grants, its expiry and the keys that came after it do.

**Fix.** Every query is planned on the latest state. The special case for statements whose text has a `~` is gone. Asking the ledger only before a refusal would have mended this bug, but not [the grants](old_version_is_read_with_stale_grants.md), where the stale state allows too much.

**Test.** `a_key_that_came_after_the_version_asked_for_is_known`, in `crates/cluster/tests/mishaps/behind.rs`.

**Cost.** A query asks the ledger for its position when it runs, as well as when it is prepared. That is one more round trip for each stripe, and a held result cannot be read while the ledger has no leader. Visits are not affected.

**Independent check.** A developer who did not write the fix searched for a key through a second gateway, at an older version, just after it was stored. All ten tries were told at which version it came.

**Independent check.** A tester used a key that had just been acknowledged through another gateway, in a match and a save at an old version, a retraction and a replacement. None of the twelve calls denied the key.
