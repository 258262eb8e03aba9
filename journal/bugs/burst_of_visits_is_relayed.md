# A burst of large visits was relayed through the gateways

**Found by** an independent tester, on 100 real machines and then on one.

**How it showed.** The fivefold night had a p99 of 32 s, while the nodes were mostly idle and the gateways were full. On one machine, all 96 visits of a burst left the direct route.

**Cause.** The sender took any failure of an order, a route or a handover for a reason to relay. Most of those failures were only pings that a swamped node answered late.

**Fix.** A visit is relayed only if it is unsuitable or its nodes are out of reach or stuck. [The decision](../1100-keeping-the-visit.md) has each case, and the first attempt that did not work.

**Test.** `no_visit_is_relayed_in_a_burst_or_beside_full_disks_or_restarting_gateways`, in `crates/simulation/tests/backlog.rs`, was seen to fail with the old sender. `a_race_waits_for_swamped_peers_but_not_for_those_out_of_reach` is in `crates/protocol/src/hedge.rs`.

**Cost.** The first visits after a failure that leaves an order no stand-in wait some seconds longer.
