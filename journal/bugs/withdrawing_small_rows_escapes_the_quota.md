# Withdrawing small rows escapes the quota

**Found by** an independent tester.

**How it showed.** A withdrawal or an upsert frees a batch's charge by the number of rows that go, and not by their bytes. A second script showed that replaced sky maps fill a space whose set has only one.

**Cause.** `Sizes::withdraw`, in `ledger/src/sizes.rs`, knows only how many rows went.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/withdrawing_small_rows_escapes_the_quota.py` is expected to fail.
