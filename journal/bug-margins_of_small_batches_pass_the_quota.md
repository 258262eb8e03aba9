# The margins of small batches can take a private space past its quota

**This is open.** **Found by** an independent tester of the core.

**How it shows.** Light curves of a star at a corner of four cells fill 38 MiB of a quota of 10. One retraction then seems to free 29 MiB.

**Cause.** A small batch is admitted by its share of a log segment, which has no margins. Its flush adds them, and is rightly never refused.

**What was considered.** Nothing was built. If no table counted for its margins, admission and counting would agree. That changes the size of every space, and each place that weighs a batch.

**Test.** [`margins_of_small_batches_pass_the_quota.py`](../tests/known_issues/margins_of_small_batches_pass_the_quota.py), which is expected to fail.
