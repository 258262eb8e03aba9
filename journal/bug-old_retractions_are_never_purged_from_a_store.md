# An embedded store can keep the rows of an old retraction for good

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix for expired retractions](bug-expired_retraction_is_in_new_back_ups.md).

**How it shows.** A batch that had been merged with others is retracted, and then 2,100 batches elsewhere. All of that expires. However often the store is opened, every new back-up has the first batch's rows.

**Cause.** An opening takes up only the last 1,024 retractions (`cluster/src/steward/purging.rs`), and `merge_all` ends with the first round that rewrites nothing.

**Test.** [`old_retractions_are_never_purged_from_a_store.py`](../tests/known_issues/old_retractions_are_never_purged_from_a_store.py), which is expected to fail.
