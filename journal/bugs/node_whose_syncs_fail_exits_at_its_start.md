# A node whose disk failed its syncs exited when it was started

**Found by** an independent tester of the operator's tools.

**How it showed.** Such nodes served their rows until they were restarted. Then each exited at once, and its rows could be neither read nor drained off.

**Cause.** A node syncs the labels that it finds, in case their writer died first, and took a failure of that for fatal.

**Fix.** No pack is written until the labels are durable. So in a folder that has packs, that failure is passed over (`establish`, in `store/src/label.rs`). The node still confirms nothing that it cannot sync.

**Test.** `test_nodes_that_start_on_disks_whose_syncs_fail_still_serve_their_rows`, in `tests/cluster/test_faulty_disks.py`.

**Cost.** None.
