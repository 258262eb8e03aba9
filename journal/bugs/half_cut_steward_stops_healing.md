# A steward that was cut off from most nodes stayed in office

**Found by** an independent tester of the cluster's core.

**How it showed.** The script was `half_cut_steward_stops_healing`. The steward reached the ledger and the nodes of its own rack, but no others.
A node lost its disk, and nothing was repaired or merged for as long as the cut lasted, though four sound gateways stood by.

**Cause.** To stay the steward, a gateway needed only to write its beats to the ledger.

**Fix.** A steward that does not reach half the nodes in each of half the racks leaves out five beats in six (`cluster/src/steward/office.rs`). A gateway that does reach them claims the office after three missed beats, as before.
One that does not waits for ten. So if the nodes are really down, the steward stays, and goes on with what work it can do.

**Test.** `a_steward_that_reaches_few_nodes_gives_way_but_only_to_one_that_reaches_most`, in `cluster/src/roster/tests.rs`.

**Cost.** While most nodes are down, the cluster's clock runs at a sixth of its speed, so garbage and old versions stay longer, and a dead steward is replaced about three times as slowly.
A steward that is cut off from fewer than half the racks still stays. It treats those racks as lost, and repairs from the copies that it reaches.

**Independent check.** The script passes. A cut from two whole racks healed in 8 s, and the office did not change hands with four of five nodes down. A steward that reached three of ten nodes, in three racks, still stayed, [which has been mended](steward_cut_from_most_nodes_stays.md).
