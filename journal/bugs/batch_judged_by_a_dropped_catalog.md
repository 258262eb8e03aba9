# A batch was refused for a dropped catalog's types

**Found by** an independent tester who ran a night.

**How it showed.** Just after a drop, about 8 of 12 first batches of the new catalog got the old one's `InvalidInput`.

**Cause.** A stale state admitted the heading, and the values were then refused by its columns.

**Fix.** [Such a refusal stands only if the columns have not changed since](../0522-only-the-latest-state-refuses.md). Otherwise the client sends the batch again.

**Test.** `values_that_only_a_dropped_catalog_would_refuse_are_asked_for_again`, in `crates/cluster/tests/mishaps/behind.rs`, and `test_a_batch_is_not_judged_by_a_dropped_catalog`, in `tests/cluster/test_admission.py`.

**Cost.** A refused batch takes one more call to the ledger.

**Independent check.** A developer who did not write the fix sent text for a column of numbers, just after another gateway had dropped that catalog. All ten batches were stored.

**Independent check.** A tester dropped catalogs that had floats, objects or declared epochs, and at once sent parts, small batches and large ones that only the old catalog would refuse through another gateway. All twelve were accepted.
