# A drain that was confirmed could be undone, if it was asked for twice beside another

No row was at risk. It was caused by [the fix for two drains at once](two_drains_pass_the_rack_check.md).

**Found by** an independent tester of that fix.

**How it shows.** In a cluster of five racks, the last two nodes of a rack are drained at once, one of them by two calls. One of those calls can succeed, and yet the node stays in service.

**Cause.** The second call finds too few racks after its own entry, and undoes the drain, though its entry changed nothing.

**Fix.** The ledger decides. A gateway now proposes `Entry::Drain`, which says how many racks must still serve, and which is void if fewer would. Nothing is undone any more, so a gateway that dies halfway leaves nothing behind either.
It is a new kind of entry, so the drains in an old log replay as they did.

**What was not done.** The ledger could have told a gateway whether its entry changed the node's status. But the first call's undo could then still cancel what the second had been told, for the second finds the node draining and succeeds.

**Tests.** `a_drain_that_would_take_a_needed_rack_is_void_and_undoes_no_other`, in `crates/ledger/tests/state.rs`, and
`test_a_drain_that_was_confirmed_stands_though_others_race_with_it`, in `tests/cluster/test_upkeep.py`. The second is the script that showed the bug, with a stricter check. It fails on 9d90355.

**Independent check.** On `c66f848`, all ten nodes of five racks were drained at once, each by two calls, spread over the five gateways. In each rack, both calls for one node succeeded and both for the other were refused, and `health` agreed.
The five nodes then left, and all 3,000 rows were still there. The new entry drops the version that the old one carried, but the ledger never looked at that for a drain.
