# Receipt of 0.6 has other pairs after the upgrade

**Found by** an independent tester of this release's fixes.

**How it showed.** A receipt of release 0.6 has other pairs, or an unread table, if this release has mended the meaning of its match, as for `radius_arcmin` or `!= 'NaN'`.

**Cause.** A fix of this release made it. A receipt is worked out again by today's rules. `query/src/old_receipts.rs` guards only those of release 0.5, for nothing in a batch says which later release stored it.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/receipt_of_06_has_other_pairs_after_the_upgrade.py` is expected to fail.
