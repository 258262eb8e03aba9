# A cancelled batch's matches go on beside those of its group

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix for such matches](bug-small_batchs_matches_outlive_their_call.md).

**How it shows.** A batch with 50 costly tables is cancelled, in a group whose other batches want 60 cheap ones. The nodes are still busy eight seconds later, and the cheap batches still wait.

**Cause.** `cluster/src/gateway/write/group_matches.rs` goes on until half of the tables are no longer wanted, whatever each of them costs.

**Test.** [`cancelled_match_goes_on_under_its_neighbours_name.py`](../tests/known_issues/cancelled_match_goes_on_under_its_neighbours_name.py), which is expected to fail.
