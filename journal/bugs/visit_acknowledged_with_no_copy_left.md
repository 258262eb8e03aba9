# A commit counted staged copies that their nodes had since lost, so a batch could be acknowledged with no copy left

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `visit_acknowledged_with_no_copy_left`, a visit's commit was delayed for a few seconds. Its three nodes came back on
old disks, or died for good, one at a time, and `health --check` passed after each. The visit was then acknowledged, and every query of that
sky failed from then on. In `commit_counts_copies_that_were_lost_while_staged`, one node came back on an old disk during a restore, which was
then acknowledged on two disks.

**The cause.** A commit checked only that its nodes still had the same disks. An old copy of a disk has the same label, and a dead node keeps its
disk in the ledger. `health` could not warn of this, for it looks only at what is committed.

**The fix.** The ledger now *doubts* a node, by an entry, whenever that node may have lost something that it confirmed:

- Gateways record each start of a node. A node that finds that something it has confirmed is gone counts as starting anew.
- The steward records a node that has been silent for `--repair-after`.
- Before `health` says that the cluster is healthy, it records every silent node and every start that the ledger has not heard of, and then looks again.

Every entry that counts on copies says how far the ledger was before they were made, and copies on nodes that were doubted after that do not count.
The rule is in `crates/ledger/src/proofs.rs`. It covers batches, parts, saves, restores, merges and the release of spare copies alike.

A void commit is not the end. The gateway has the doubted nodes check their copies, has the missing ones fetched from the other holders, and proposes
it again. So a restart does not cost a long load its work. Only if no copy is left must the sender send the rows again.

**Tests.** `a_copy_counts_only_if_its_node_has_not_been_doubted_since_it_was_made` in the ledger's tests.
`a_visit_is_refused_if_its_nodes_have_lost_it_one_after_another` and `a_copy_that_was_lost_while_it_was_staged_is_made_again_before_the_commit` use real ports.
The simulation now holds commits back while their nodes are rolled back or written off. It also stops excusing a harm as soon as `health` has passed, where it used to wait for the fence.
`a_commit_that_counts_copies_from_before_a_roll_back_is_caught` takes the fix out, and sees the simulation fail.

**The cost.** The ledger has two new kinds of entry, and its checkpoints one more field. Entries of format 9 keep their effect. A brief and a node's stock each have
a new field, and nodes have a new call, `confirm`. A commit that overlaps a restart of one of its nodes takes a second entry and a round of calls.
While a node is silent, each `health` that passes writes one small entry and takes a second census. A node remembers the names of what it has written since the fence.
A cluster of one node, and so an embedded store, records no doubts.

**Independent check.** Both scripts pass, and in each the rows are acknowledged and can all be read. With the ledger made to ignore doubts, the three tests named first failed.
Reading found [three more ways to count a copy that is not there](copies_counted_that_nobody_confirmed.md), and [a gateway that refused `health`](no_health_while_few_nodes_are_back.md). All are fixed.
A machine that is put back with its memory keeps its incarnation and is not doubted. docs/concepts/guarantees.md has always left that out.

**Later seeds of the simulation.** Seeds 4305 to 9999 were run on commit `0969a38`, with assertions and overflow checks, and none failed. The seeds before those had been run on an older commit,
so no one commit has had all 10,000. Seeds 0 to 1199 were run again on the code of `4153c04`, and none failed.
The simulation's own tests, with seeds 0 to 3299 and every planted bug, passed on the code that had [the fix for saves](saves_fail_when_nodes_cannot_reach_each_other.md) as well.
