# A steward that reached three nodes of ten stayed in office

**Found by** an independent tester, who tried to break [the first fix](bug-half_cut_steward_stops_healing.md).

**How it showed.** The script was `steward_cut_from_most_nodes_stays`. The steward reached one node in each of three racks, and no others. A wiped node's copies were never made again, though four sound gateways stood by.

**Cause.** The first fix asked only for half the nodes in each of half the racks, which can be 30% of them.

**Fix.** A steward must also reach half of all the nodes (`cluster/src/roster/witnesses.rs`).

**Test.** `one_node_in_each_of_half_the_racks_is_not_most_nodes`, in `cluster/src/roster/tests.rs`.

**Cost.** The costs of the first fix now also apply whenever more than half of all nodes are down.
