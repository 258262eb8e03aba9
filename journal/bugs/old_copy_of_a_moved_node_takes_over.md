# The old machine of a moved node took its name back

**Found by** an independent tester of the operator's tools.

**How it showed.** Nodes were copied to new machines with their folders, and joined. The old machines booted again. When the new ones restarted, the cluster went back to the old copies, and never greeted the new addresses again. Later rows could not be read until a person acted.

**Cause.** A namesake with the same disk's id was taken for the node after a move whenever the node was silent. [The earlier fix](old_machine_takes_its_name_back.md) covered only other disks.

**Fix.** A node that a person has joined or drained is moved only by another `join`. Only a `join` can put a node at an address that the gateways do not greet by themselves, so only such a node could be lost from sight.

**Test.** `a_node_that_was_joined_elsewhere_with_its_disk_goes_back_only_by_a_join` in `crates/cluster/src/roster/tests.rs`.

**Cost.** If such a node gets yet another address, putting that in `--nodes` is not enough. Joins that an earlier release carried out are not on record, so join those nodes once more if their old machines may boot.
