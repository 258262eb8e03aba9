# A place whose newest back-up had no mark could take a diverged copy

**Found by** a developer, who read what [an earlier fix](place_takes_a_diverged_cluster.md) had left.

**How it showed.** The copy was accepted if it had no catalog left, or if its oldest was a renamed result. By reading, a result that was renamed and named back during a back-up could also get the place's own cluster refused.

**Cause.** Without a mark, the back-up compares digests and last batches. It asked for both by the names of catalogs, and skipped a check that found no such name.

**Fix.** The digest is asked for under a name that no catalog has, so no drop or rename can upset it. Catalogs are paired by their creation, and an answer counts only if no rename came meanwhile (`backup/src/ownership.rs`).

**Test.** `test_so_does_a_place_whose_back_up_has_no_mark`, in `tests/backup/test_twins.py`. The race with two renames has no test.

**Cost.** None.

**What cannot be told.** An earlier release's back-up of a cluster has only its catalogs. If a copy has expired that version, and has dropped every catalog in which it differed, its state can be just that of the true cluster. The back-ups that are there stay whole.
