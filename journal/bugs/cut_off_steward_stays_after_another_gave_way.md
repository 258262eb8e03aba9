# A steward that was cut off stayed for ten minutes, if the other gateways had lately given way

**Found by** an independent tester of the core. It was a regression from [the rule that a steward whose work fails gives way](steward_whose_errands_all_fail_never_gives_way.md).

**How it showed.** One gateway gave way during a fault of the nodes. Its successor was later cut off from four of six nodes, and nothing was repaired.

**Cause.** A gateway that had given way ignored every offer of the office for ten minutes. A steward that is cut off offers it by the same silence as one whose work fails.

**Fix.** Work that fails makes one silence, and a cut makes one after another. So such a gateway ignores only the first silence of a term.
I first let it claim one beat later than the others. An existing test then showed that the office no longer came to rest as soon as every gateway had failed in it.

**Test.** `a_gateway_that_has_given_way_still_takes_over_from_one_that_is_cut_off`, in `crates/cluster/tests/mishaps/ailing.rs`.

**Cost.** In this case the office moves after nine beats, and not three.
