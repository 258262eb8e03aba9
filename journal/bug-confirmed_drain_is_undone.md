# A drain that was confirmed can be undone, if it was asked for twice beside another

**This is open.** No row is at risk. It was caused by [the fix for two drains at once](bug-two_drains_pass_the_rack_check.md).

**Found by** an independent tester of that fix.

**How it shows.** In a cluster of five racks, the last two nodes of a rack are drained at once, one of them by two calls. One of those calls can succeed, and yet the node stays in service.

**Cause.** The second call finds too few racks after its own entry, and undoes the drain, though its entry changed nothing.

**Why the fix stays.** The bug that it mended needs only two calls, and silently left the cluster with a weaker promise. This one needs three, one of which is told of the refusal.

**What is left to try.** The ledger could tell a gateway whether its entry changed the node's status. There was no time for that.

**Its test** is [`confirmed_drain_is_undone.py`](../tests/known_issues/confirmed_drain_is_undone.py), which is expected to fail.
