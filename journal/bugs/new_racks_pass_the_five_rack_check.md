# A cluster that had shrunk to fewer racks passed for healthy

**Found by** an independent tester of the operator's tools.

**How it showed.** Nodes were restarted with another `--rack`, until only two racks were left. `health --check` passed, though one rack and one machine could then take every row.

**Cause.** The racks were counted only when a cluster was founded, and at a drain.

**Fix.** `health` counts them too, unless the gateway has `--accept-weaker-promise`. The node is still let in, for its rack is a fact, and to refuse it would only put its rows out of reach.

**Test.** `test_a_cluster_is_unhealthy_once_a_node_has_moved_out_of_its_fifth_rack` in `tests/cluster/test_founding.py`.

**Cost.** None is known.
