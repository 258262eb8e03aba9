# A disk that failed every sync passed for healthy between visits

**Found by** an independent tester of healing.

**How it showed.** The node was listed for five seconds after each write that failed, and was then called sound again.

**Cause.** The watchdog's trial made an empty file, and neither wrote nor synced it.

**Fix.** The trial writes. On a node, every fifth one syncs, and so does each one while a failure counts. A failure does not lapse while such a trial is under way.

**Test.** `test_health_names_an_idle_node_whose_syncs_fail`, in `tests/cluster/test_faulty_disks.py`.

**Cost.** A node syncs one small file every ten seconds.

**Independent check.** A tester failed the syncs of an idle node and of an idle member of the ledger, and health failed within about ten seconds and stayed so. The node exited when it was restarted on that disk, which another tester has reported.
