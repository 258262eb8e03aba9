# A place that had the back-up of a store's copy accepted the store's too, if the store had forgotten the catalog in which they differed

**Found by** a developer, while mending [a wider bug](a_copy_backs_up_where_its_catalog_expired.md). Its script was `a_store_backs_up_after_its_copy`.

**How it showed.** A store was copied, and each then added other rows to a catalog of the same name. The store dropped that catalog and expired it. The copy was backed up at version 2, and then the store, at version 3, to the same place.
The place should have refused the store, but accepted it. A restore then gave the store, which had no such catalog. Nothing was lost, for `restore --at 2` still gave the copy's rows.

**Cause.** The store remembered only when it had last dropped that name. So its back-up had just the batches and drops that the copy's would have had, had the copy dropped and expired that catalog. That one must be accepted.

**Fix.** A store's log already keeps, for ever, which opening of the store wrote each entry. Copies agree on that only for the entries from before they parted.
So a manifest now names the last entry that did more than tidy the store, with its writer. Where two back-ups cannot be compared because a catalog has been forgotten,
the store is asked whether its log has had that entry, and is refused if not (`have_diverged`, in `crates/backup/src/ownership.rs`). Tidying is left out so that a mirror, which tidies itself, still counts as its original.

**Tests.** Both cases of `test_a_store_is_refused_though_it_has_forgotten_where_it_left_its_copy`, in `tests/backup/test_files.py`, were seen to fail without the fix. They repeat the old script, on a folder and through `skyweave serve`,
and also show that the copy is still accepted once it has forgotten that catalog itself. The test after them shows that mirrors are not refused.

**Cost.** A store's manifest has one more field, `mark`. Earlier builds ignore it, so the number of the format has not changed. The protocol has the same at the very end of one message, and one more call, which is made only to a gateway that has sent a mark.
So old and new builds still work together. But a place is guarded only once a new build has backed up there, and only for a store that has been written to by a build that records writers, as `5aa71dc` did not.
A copy is now refused if it was made before an expiry that the newest back-up shows, and if that expiry forgot a catalog, even though its history is otherwise the same. It needs a place of its own.

**Independent check.** A tester made 265 back-ups of two served stores and a cluster, to places that `5aa71dc` had begun, beside drops, expiry and kills. None was refused, and the last of each restored exactly. Fresh mirrors were accepted, served or not. A store and its copy that had parted in a forgotten catalog were told apart in both orders.
