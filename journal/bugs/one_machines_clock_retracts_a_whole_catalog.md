# One machine's clock retracted a whole catalog

**Found by** an independent tester.

**How it showed.** One of five machines, each with six nodes, was 500 days ahead. Within a minute or so, batches that were seconds old were retracted.

**Cause.** The nine nodes that had been greeted last had the votes. Nodes are greeted in the order of their addresses, so one machine's came together.

**Fix.** [Each rack has one vote](../1120-each-rack-has-one-vote-on-the-time.md), which is the median of all its nodes.

**Test.** `one_wrong_machine_is_outvoted_however_many_nodes_it_runs` in `crates/gateway/src/view/roster/clock.rs`.

**Cost.** Stamping an entry looks at every node's last answer, and not at nine.
