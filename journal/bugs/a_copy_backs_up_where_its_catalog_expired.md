# A copy of a store could back up to the store's place, if the store had forgotten the catalog in which they differed

**Found by** a developer, while mending [a like case](a_copy_backs_up_beside_a_store_that_forgot.md). Its script was the known issue `a_copy_backs_up_where_its_catalog_expired`.

**How it showed.** A store was copied, and each then added other rows to a catalog of the same name. The store dropped that catalog, expired it, and was backed up at version 3.
The copy's back-up of version 2 to the same place succeeded. A restore takes the highest version, so it did not give the rows that had last been backed up.

**Cause.** The store remembers only when it last dropped that name. So the copy looks just like the store as it was before the drop, and a back-up that began then may rightly end later.

**Fix.** The histories cannot tell those two apart, but the source can. If a later back-up has overtaken this one, the store has reached that later version, and a copy that is behind has not.
So a back-up that finds a higher version in its place asks its source for its contents again. It is refused unless those have reached that version, and agree with that back-up
(`check_source`, in `crates/backup/src/ownership.rs`). No format or protocol has changed.

**Tests.** `test_a_copy_that_is_behind_the_newest_back_up_is_refused` and both cases of `test_a_copy_is_refused_if_the_store_overtakes_its_back_up`, in `tests/backup/test_files.py`,
were seen to fail without the fix. The script passes. `test_a_back_up_that_a_later_one_of_its_own_store_overtakes_is_kept` there, and `test_a_back_up_of_a_cluster_may_end_after_a_later_one`
in `tests/backup/test_clusters.py`, guard against a false refusal.

**Cost.** An older copy of a store is now refused even if it has changed nothing, for a restore would not give its back-up either. Each back-up lists its place twice more.
One that has been overtaken fetches the list of batches and segments again, and reads the newest manifest again.

**What remained.** In the other order, with the copy's back-up first, the store's was accepted. That was [mended later](a_store_backs_up_after_its_copy.md).

**Independent check.** A tester made 1,412 back-ups of a store and a cluster, four at a time, beside drops, expiry and retractions. None was wrongly refused, though 39 were overtaken. Copies that were behind, level and ahead were all refused.
