# One of two processes that began a store together was refused

**Found by** a developer, who ran a test of forking 580 times on two cores.

**How it showed.** Twice, an ingest into a new embedded store failed with "too few nodes have answered to show that the ledger is not an old copy".

**Cause.** A process saw an empty ledger and set out to found it. Another founded it and joined its node just then. The first had greeted no node, so its own entry was rightly refused, and it gave up.

**Fix.** Whatever becomes of that entry, the process goes on if the ledger has been founded (`found`, in `cluster/src/roster/mod.rs`).

**Test.** `a_process_joins_the_cluster_that_another_founds_just_before_it`, in `cluster/src/roster/tests.rs`, lets a rival in at each look at the log in turn.

**Cost.** None.
