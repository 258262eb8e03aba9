# Replacing a node before the first batch stopped a cluster

**Found by** an independent tester of the operator's tools.

**How it showed.** After a node was replaced at a new address, `health` failed, and a restarted gateway refused every batch. Both said that the old address had never answered.

**Cause.** Until its first batch, a cluster looked for each address of `--nodes` among its members' present addresses.

**Fix.** It waits only while it has fewer members than `--nodes` has addresses, or fewer than five racks.

The first fix only counted. Seed 1270 of the simulation then joined a node in place of the only founder of a third rack, and the cluster stored rows on two racks.

**Test.** `tests/cluster/test_founding.py` failed before the fix.

**Cost.** A node that is joined by hand now counts in the place of a founder that has never answered. A cluster of fewer than five racks still needs its `--nodes` corrected, if a node moves before the first batch.

**Independent check.** An independent tester replaced all five nodes at new addresses before the first batch, and one of them twice. `health` passed after each join. A restarted gateway, which still had the old `--nodes`, then took a batch.
