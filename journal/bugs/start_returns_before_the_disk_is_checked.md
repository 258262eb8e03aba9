# `cluster start` could return before the cluster was healthy again

**Found by** runs of the tests on a busy machine.

**How it showed.** On a busy machine, two tests started some nodes again, and then found that `cluster status` said "not healthy".
Neither recorded why, and the failure did not come again in eight restarts of each of this build and `5aa71dc`.

**Cause.** A node that returns first syncs its whole file system, and then reads its files again. Until it has done so the cluster is rightly not healthy.
But `cluster start` waited only until the node answered. The check usually takes milliseconds and so won the race, but the sync also waits for all that other
programs have written. This race is in `5aa71dc` too. That it is what the two tests met is likely, and not proved.

**Fix.** `cluster start` also waits for that node's check, for a minute at most (`crates/launcher/src/local_cluster/readiness.rs`). The two tests are unchanged.

**Test.** `test_starting_a_node_waits_until_it_has_checked_its_disk`, in `tests/cluster/test_faulty_disks.py`, slows the check by four seconds. It fails on `5aa71dc`.

**Cost.** Starting a node that has many gigabytes takes longer. The node serves meanwhile, as before.

**Independent check.** The test passes, and nodes were started again 15 times under load, three at a time, on empty and old disks. By reading, the wait still ends early if `health` gives no answer in six seconds.
So a caller who needs a healthy cluster must wait for that itself, as the command promises no more.
