# A local cluster whose nodes all had new disks never came up

**Found by** an independent tester of [the fix for an old cluster's claims](old_cluster_takes_a_new_ones_nodes.md), which had caused it.

**How it showed.** `cluster up` waited two minutes for nodes that only a `join` could admit. It then stopped every process, so there was nobody to join them to.

**Cause.** The cluster asked for a person's word, and the launcher did not give it.

**Fix.** `cluster up` and `cluster start` join such a node themselves, for they have started it in the cluster's own folder.

**Test.** `test_a_local_cluster_takes_its_own_nodes_back_though_all_have_new_disks`, in `tests/cluster/test_founding.py`.

**Cost.** None.
