# A batch with `associate` passed its quota

**Found by** an independent tester of sharing.

**How it showed.** A space of 10 MiB took a batch of over 40.

**Cause.** The ledger looked for no room if a batch was in a log segment, taking all those to be small.

**Fix.** Every batch needs room, for its share of the log segment and for the objects that its group founds. That also ends the exception for small batches.

**Test.** `test_a_batch_that_does_not_fit_is_denied_until_the_quota_is_raised`, in `tests/cluster/test_admission.py`.

**Cost.** [A new format](../0521-format-12.md). Each gateway adds up a private space once for each group that is sent to it. Public catalogs are not affected.

**Independent check.** A developer who did not write the fix sent sixty such batches through two gateways, twelve at a time. Twenty were denied, and the space stayed within its quota.

**Independent check.** A tester sent twelve batches with associate at once, a large one that replaced another, and a large first batch of a new catalog. What did not fit was denied, and the space stayed under its 10 MiB.
