# A new gateway refused queries and `health` while fewer than half the racks were back

**Found by** an independent check of another fix, by reading.

**How it showed.** It has no script. Five nodes and the gateway were killed, and two nodes and the gateway were started again. `health` and the list of catalogs both failed with
"too few nodes have answered", just when an operator needs to see which nodes are missing.

**The cause.** Two fixes met. One has the roll call record each node that has restarted. The other lets a new gateway write nothing until enough nodes have answered.
So the roll call failed, and a gateway serves nothing before its first one has succeeded.

**The fix.** A start that cannot be recorded is tried again at the next greeting, and the roll call goes on. That is safe, because such a gateway commits nothing,
and `health` itself records every start before it says that the cluster is healthy.

**The test** is `a_roll_succeeds_though_too_few_nodes_are_back_for_a_start_to_be_recorded`. The case above was played with real processes before the fix and after it.

**The cost.** None.

**Independent check.** Five nodes and the gateway were killed, and only one node and the gateway were started again. `health` answered that the cluster was not healthy,
the catalogs were listed, and an ingest was refused with nothing applied.
