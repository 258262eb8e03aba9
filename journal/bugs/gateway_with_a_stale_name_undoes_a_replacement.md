# A gateway with a stale name undoes a node's replacement

**Found by** an independent tester of the operator's tools. It is **open**.

**How it shows.** Nodes are replaced under their host names, the old machines stay on, and one gateway's machine still has the old addresses. `health --check` then stops passing, and names no trouble. Once, switching the old machines off despite that left 36 segments out of reach. No loss was seen after a check that passed.

**Cause.** By reading, each gateway records the disk that it finds under a node's address, so the two put the old and the new one back in turn.

**Why it is not fixed.** A replaced disk must be able to come back at its own address, as when a node has once started without its mount. To tell that from a machine that was left running, the ledger would have to remember which start of the node had the disk last. We did not try that.

**Test.** `tests/known_issues/gateway_with_a_stale_name_undoes_a_replacement.py`.
