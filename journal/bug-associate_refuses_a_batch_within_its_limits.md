# `associate` refuses a batch that is within its limits

**This is open.** It has not been fixed yet.

**Found by** an independent tester of a night's work.

**How it shows.** A batch of a million rows and 45 MiB is refused, with a message that gives the limits as a million rows and 64 MiB.

**Cause.** `cluster/src/gateway/write/association.rs` takes the size after 24 bytes have been added to each row, for its key, its place and its object.

**Test.** [`associate_refuses_a_batch_within_its_limits.py`](../tests/known_issues/associate_refuses_a_batch_within_its_limits.py), which is expected to fail.
