# The ledger of a copy of an embedded store had the original's later batches deleted

**Found by** an independent check of another fix.

**How it showed.** A store was copied. The original took one more batch, and the copy four retractions. With the copy's ledger in its place, the original opened, and swept that batch.

**Cause.** That ledger has the right name, is further on, and names no missing segment. So it passed every check of [the earlier fix](embedded_store_deletes_a_strangers_segments.md).

**Fix.** Beside the ledger's position, the segments now remember who wrote its last entry. Each opening of a store is a writer with a random name, and the ledger keeps
a row, which is never trimmed, wherever the writer changes. A ledger that has another writer there is refused before anything is written, so the right one is still accepted afterwards.

**Test.** `test_the_ledger_of_a_copy_that_has_only_taken_rows_away_is_refused` and the three tests after it, in `tests/embedded/test_wrong_ledger.py`.

**Cost.** Each entry writes 24 more bytes, which are not synced. Each call reads them, and makes two more look-ups in the ledger. That was not timed.
The ledger grows for good by about 20 bytes whenever the writer changes.

**What remains.** Nothing is checked before this build has first opened a store of commit 5aa71dc. Only the earlier checks are then left. For the time after that, see [the entries of that commit](copies_of_an_old_store_look_alike.md).

**Independent check.** The first fix remembered a hash of the last entry, and looked at it only on opening. The copy's ledger was still accepted in three cases:
if both stores had ended with the same retraction, if the copy had folded that entry away, and if the store was open when its ledger was overwritten.
So writers have taken the place of the hash, and are checked at every call. The test of each case was seen to fail with the first fix.
Honest use was then tried: four processes that opened and filled a store of 5aa71dc at once, a copy, a move, and a `highest-position` that was stale, half written,
zeroed, cut short or gone, as a loss of power might leave it. None was refused, and no row was lost.

**Independent check.** A second one found the `writers` table sound, but not the place where the segments remembered its last entry.
[A copy of the whole folder replaced that too](folder_copied_over_a_store_loses_batches.md). It is now the name of a file, and no longer 24 bytes in one.
