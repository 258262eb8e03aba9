# Two drains at once could leave a cluster with too few racks

**Found by** an independent tester of operations. Its script was `two_drains_pass_the_rack_check`.

**How it showed.** The last two nodes of a rack were drained at once, in a cluster of five racks. Both drains succeeded, though the second is refused if they come in turn. No row was at risk, but ingest could no longer be sure to go on without a rack and a machine.

**Cause.** A gateway checked the number of racks only before it proposed the drain.

**Fix.** It checks again afterwards. If too few racks are left, it puts the node back in service and refuses (`change`, in `cluster/src/gateway/mod.rs`). The ledger cannot decide this itself, for it does not know of `--accept-weaker-promise`.

**Test.** `test_two_drains_at_once_do_not_take_a_rack_that_is_needed`, in `tests/cluster/test_upkeep.py`.

**Cost.** Both drains may be refused, and one can then be asked for again. If the gateway dies between the two steps, its drain stands, and its caller gets an error.

**Independent check.** On `7777dbd`, 20 races of two drains and 12 races of five or six never emptied a rack, though sometimes both drains of a rack were refused. On `f6cf2d5` the fix showed a flaw of its own. If a node is drained twice at once while its rack mate is drained too, one call can succeed and the other's undo can put the node back in service. That showed in both of two runs, after about 20 tries each, and not in 150 tries without the duplicate call. A gateway that dies before its undo was not tried. [The fix for that flaw](confirmed_drain_is_undone.md) has replaced this one.
