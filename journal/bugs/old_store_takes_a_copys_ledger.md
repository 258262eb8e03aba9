# A store of commit 5aa71dc took a diverged copy's ledger, and could delete its own batches

**Found by** a developer, as what [an earlier fix](copies_of_an_old_store_look_alike.md) had left. Trying that showed the second case.

**How it showed.** A store that this build had read accepted the ledger of a copy which ended in the same entry, though it had other batches.
And if this build had never opened the store, but the copy had gone on under this build, the store's own packs were deleted.

**Cause.** The hash of one entry stood for the whole history. And packs were spared according to the *ledger's* last entry, which was the copy's.

**Fix.** The segments also remember [the digest of the catalogs](mirror_of_an_old_store_refused.md), and refuse a ledger that had another.
A pack that the ledger does not name is deleted only if it is signed, as none of that commit's is, and the segments have proof that the ledger is theirs. Any other is moved to `segments/unclaimed`.

**Test.** `test_such_a_copy_is_refused_though_it_ends_in_the_same_entry` in `tests/embedded/test_wrong_ledger.py`, and `test_a_copy_that_has_gone_on_under_this_build_deletes_no_old_pack_either` in `test_evidence.py`, which uses that commit's real files.

**Cost.** A store whose `segments/last-entry` has been deleted sets its garbage aside once, instead of deleting it.

**What cannot be refused.** If a copy's folder is copied over a store that only that commit has used, the result is the copy with some more packs. That commit left the very same files after an ingest that was killed before its commit. So the folder opens as the copy, and those packs are kept.
