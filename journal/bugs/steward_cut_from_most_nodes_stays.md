# A steward that reached three nodes of ten stayed in office

**Found by** an independent tester, who tried to break [the first fix](half_cut_steward_stops_healing.md).

**How it showed.** The script was `steward_cut_from_most_nodes_stays`. The steward reached one node in each of three racks, and no others. A wiped node's copies were never made again, though four sound gateways stood by.

**Cause.** The first fix asked only for half the nodes in each of half the racks, which can be 30% of them.

**Fix.** A steward must also reach half of all the nodes (`cluster/src/roster/witnesses.rs`).

**Test.** `one_node_in_each_of_half_the_racks_is_not_most_nodes`, in `cluster/src/roster/tests.rs`.

**Cost.** The costs of the first fix now also apply whenever more than half of all nodes are down.

**Independent check.** A steward that reached three nodes of ten gave way, and a wiped node's copies were back in 5 s. But one that reached five stayed, and 29 segments were still endangered after a minute, in both of two tries, though a sound gateway stood by. One that was cut off from only two nodes, in two racks, left one segment so. With no cut, healing took 3 s. No row was lost. That [has been mended](steward_cut_from_half_stays.md).
