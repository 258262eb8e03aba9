# A gateway with a stale name undoes a node's replacement

**Found by** an independent tester of the operator's tools.

**How it shows.** Nodes are replaced under their host names, the old machines stay on, and one gateway's machine still has the old addresses. `health --check` then stops passing, and names no trouble. Once, switching the old machines off despite that left 36 segments out of reach. No loss was seen after a check that passed.

**Cause.** By reading, each gateway records the disk that it finds under a node's address, so the two put the old and the new one back in turn.

**Fix.** A replaced disk must be able to come back at its own address, as when a node has once started without its mount. The ledger remembers the last 65,536 starts, and notes one again each time that its process takes the node's place back. So a gateway no longer records an earlier disk whose process has been noted three times. The two machines change places twice, within a few seconds, and then the later disk stays. The stale gateway says in `health` that a host name may be out of date. It does not count the old machines among the nodes that it reaches, so as the steward it gives way once they are most of them.

Our first rule refused an earlier disk as soon as its process was known at all. Two of 300 seeds of the simulation then never healed. A node had started on a bare mount point and then on its own disk, and a paused gateway's news of the bare one arrived last. To a single gateway that looks just like a stale name. Only another gateway that keeps putting the later disk back tells them apart.

**Cost.** If you point a name back at an old machine that is still running after such a contest, you must `join` it or restart it.

**Test.** `tests/cluster/test_stale_names.py`, and `of_two_running_machines_at_one_address_the_later_disk_soon_stays` in the roster's tests.
