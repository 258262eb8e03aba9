# One foreign disk stops a local cluster

**Found by** an independent tester.

**How it showed.** `cluster up` stops the whole cluster if one node has another node's disk.

**Cause.** This is a guess. The launcher waits until every node answers with its own disk, and takes the cluster down if that does not happen.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/one_foreign_disk_stops_a_local_cluster.py` is expected to fail.
