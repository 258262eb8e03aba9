# A steward that was cut off from the last copies of some segments stayed in office

**Found by** an independent tester, who tried to break [the fix before it](steward_cut_from_most_nodes_stays.md). Its script was `steward_cut_from_half_stays`.

**How it showed.** Only the steward's links to five nodes of ten were cut, and another node was wiped. 29 segments stayed endangered for as long as the cut lasted, though a sound gateway stood by. A cut from just two nodes left one.

**Cause.** A steward gave way only by a count of heads. That does not say whether it can reach what it has to repair.

**Fix.** Once a steward has made all the copies that it can, it looks for segments of which no copy answers, and whose nodes have been silent for `repair-after` (`out_of_reach`, in `cluster/src/steward/plan/repair.rs`).
If there are any, it behaves as one that is cut off, until one of those nodes answers or leaves. So another gateway takes the office. If the nodes are really down, each gateway finds that out in turn, and the last one stays.

**Tests.** `only_nodes_that_have_long_kept_the_last_copies_are_out_of_reach`, in `cluster/src/steward/plan/tests`, and `a_process_is_badly_placed_while_the_last_copies_of_a_segment_are_out_of_its_reach`, in `cluster/src/roster/tests.rs`.
Each holds one half of the rule. Only the script, which needs root, has played them together.

**Cost.** While some segment has no copy that answers, which takes more faults than are promised, the office passes once to each gateway. The cluster's clock then runs at a sixth of its speed, so garbage and old versions stay longer, and drains end later.
While any node has long been silent, each idle round goes through the segments once more.

**Independent check.** On `7777dbd` the steward was cut off from two of ten nodes, and in another run from four; on `f6cf2d5`, from five. Each time the other gateway took over, and the cluster was healthy within 10 s. Links that come and go were not tried.
