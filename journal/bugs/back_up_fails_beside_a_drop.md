# A cluster's back-up failed if a table was dropped while it ran

**Found by** an independent tester of the operator's tools.

**How it showed.** The back-up ended with exit code 5, and said that its place was another cluster's.

**Cause.** To tell two histories apart, it asks for the receipt of each catalog's last batch. It chose the catalogs as of its own version, but the answers were about the latest.

**Fix.** A missing or different receipt counts only if the same catalog still has that name afterwards (`backup/src/ownership.rs`).

**Test.** `test_a_back_up_goes_on_beside_a_drop_though_its_batches_are_in_key_files`, in `tests/backup/test_clusters.py`.

**Cost.** In that case the contents are fetched once more.

**Independent check.** A tester found that a rename, and a rename back between the two questions, was still refused. [Clusters now have marks](place_takes_a_diverged_cluster.md),
so those questions are asked only while a place's newest back-up is an earlier release's.
