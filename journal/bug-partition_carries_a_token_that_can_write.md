# A partition carries a token that can write

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the manual's warnings.

**How it shows.** A pickled partition holds its caller's whole token, where the right to read one result would do. The manual says to send partitions only to machines that you trust.

**Cause.** A worker connects again with the arguments that the caller gave to `connect`, in `python/skyweave/opening.py`. A gateway cannot issue a narrower token.

**Test.** [`partition_carries_a_token_that_can_write.py`](../tests/known_issues/partition_carries_a_token_that_can_write.py), which is expected to fail.
