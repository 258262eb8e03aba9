# Healed cluster that lost half its racks refuses batches

**Found by** an independent tester of this release's fixes.

**How it showed.** A cluster that has lost over half of its racks, one after another, refuses batches while `health` passes.

**Cause.** A fix of this release made it. A dead rack counts in the vote on the time until it is drained (`gateway/src/view/roster/clock.rs`).

**Fix.** None has been released yet.

**Test.** `tests/known_issues/healed_cluster_that_lost_half_its_racks_refuses_batches.py` is expected to fail.
