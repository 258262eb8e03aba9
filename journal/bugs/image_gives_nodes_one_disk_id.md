# Machines that were made from one image had one disk id

**Found by** an independent tester of operations.

**How it showed.** The script was `image_gives_nodes_one_disk_id`. The node's service had run once while an image was built, so every machine had the same label.
A node died, and a new one with another name got its address. `health` said that the dead node answered, so its copies were never made again.
The loss of a rack and a machine then left 196 segments with no copy.

**Cause.** A folder got its id at the first start, before any cluster had claimed it. And the census took a node for a member if it had that member's address and disk id, whatever its name.

**Fix.** A node draws a new id each time that it starts on a folder which has no owner and no rows (`Store::open_for_node`). No ledger can know the old id, because a greeting claims the disk before it is answered.
For clusters that already have such twins, the census and the sweeps also compare the name (`cluster/src/census.rs`).

**Tests.** `a_node_keeps_the_id_of_its_disk_only_once_that_is_claimed_or_has_rows`, in `store/tests/store/labels.rs`, and `a_node_is_not_taken_for_the_one_whose_address_and_disk_id_it_has`, in `cluster/src/roster/tests.rs`.

**Cost.** None. Nodes that were claimed with one id before this fix keep it. [A later fix](twin_confirms_a_copy_for_a_dead_node.md) keeps one of those from taking writes that are meant for another.

**Independent check.** The script passes, also with an image that the previous release made. In a cluster that already had twins, the fix made `health` call the living twin silent until the dead one was drained (`health_calls_a_live_twin_silent`). `examine` now compares names too. That script passes, and `health_does_not_call_a_node_silent_for_its_dead_twin` was seen to fail without the change.
