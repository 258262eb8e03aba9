# `cluster up` deleted a cluster that had taken batches

**Found by** a developer, who [listed every call that deletes](../0511-what-may-be-deleted.md).

**How it showed.** The processes outlive a first `cluster up` that is killed, and can take batches. The next `cluster up` deleted all their folders.

**Cause.** That the first had never noted the cluster as ready was taken for proof that it had no data.

**Fix.** A cluster with a pack on any node counts as founded.

**Test.** `test_a_cluster_whose_first_up_was_killed_keeps_the_batches_that_it_took`, in `tests/cluster/test_founding.py`. It edits `cluster.json` to what the killed command leaves.

**Cost.** None.
