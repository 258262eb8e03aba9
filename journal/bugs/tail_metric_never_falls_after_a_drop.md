# The tail's metrics never fell after a drop

**Found by** an independent tester of the operator's tools.

**How it showed.** `skyweave_tail_segments` showed a backlog on an idle cluster, until a dropped catalog expired.

**Cause.** The log segments of dropped catalogs were counted, but are never flushed.

**Fix.** Only those of live catalogs are counted.

**Test.** `the_log_segments_of_a_dropped_catalog_are_not_said_to_wait_for_a_flush` in `crates/cluster/tests/mishaps/tail.rs`.

**Cost.** None.

**Independent check.** An independent tester dropped two catalogs with unflushed batches, and made one of them anew. Both metrics were 0 at both gateways 25 s later, and again after the gateways had been restarted.
