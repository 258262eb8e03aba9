# A place accepted a copy of its cluster that had gone its own way

**Found by** an independent tester of the operator's tools.

**How it showed.** A cluster was put back to an older copy of all its folders, took another batch, and dropped and expired that catalog. Its back-up then joined those of the first history.

**Cause.** A cluster had no marks of who wrote an entry, and the checks that stood in for them passed whatever they could not tell.

**Fix.** The ledger's state keeps the position and the random incarnation of each start of a node (`ledger/src/starts.rs`). A copy has to start its nodes, so the last start before an entry is that entry's mark.
Raft's own checksums could not serve, for they go when the log is folded.

**Test.** `test_a_place_tells_its_cluster_from_a_copy_though_both_have_forgotten_a_catalog`, in `tests/backup/test_clusters.py`.

**Cost.** Checkpoints of format 12 have one more list, of up to 65,536 starts. No verdict depends on it.

**What remains.** While a place's newest back-up is an earlier release's, it has no mark, and [other checks](place_with_no_mark_goes_by_names.md) apply.

**Independent check.** A tester let the copy run 30 batches ahead, forget the catalog, restart and store the true history's batch again. Its back-up was refused with code 5, and the true cluster's was still accepted after it too had forgotten the catalog.
