# A store of 5aa71dc is later refused to its owner, if root was the first to open it with this build

**Found by** an independent check of another fix.

It came of [another fix](copies_of_an_old_store_look_alike.md), which is kept, because that bug lost batches and this one loses nothing.

**How it shows.** An ordinary user made a store with commit 5aa71dc, and root then counted its rows once with this build. The user added eight batches with very long descriptions, which folded the ledger twice,
as about 8,200 ordinary ones would. From then on the store was refused, as if it had the ledger of a copy. Nothing was deleted.

**Cause.** Whoever first opens such a store makes the folder `segments/last-entry`, and notes there a hash of the old build's last entry. The owner may not write in root's folder, and a failure to note an entry is ignored.
So that note stays. Once its entry has been trimmed from the ledger it cannot be compared, and it is taken for another ledger's. Until then the store is also less well guarded against a copy's ledger.

It would be the same with any other reason for which the note cannot be replaced.

**Fix.** Before such a hash is noted, the ledger keeps it too, in a table that is never trimmed (`crates/ledger/src/embedded.rs`). So the store's own ledger can always show that it had the entry.
A copy that parted before that entry has no such row, or has another hash, and is refused as before. And if a note cannot be made in `last-entry` for lack of permission, that folder is renamed and made anew,
so the store is guarded again (`witness.rs`).

**Tests.** `test_a_store_is_accepted_though_it_has_folded_away_the_old_entry_that_it_remembers` and `test_a_store_is_still_guarded_after_another_user_was_the_first_to_open_it`,
in `tests/embedded/test_wrong_ledger.py`. Both were seen to fail without the fix. In the second, a diverged copy was accepted. The first trial, with the real `5aa71dc` and two real users, now took twenty such batches and still opened.

**Cost.** The first opening of such a store writes one row to its ledger. The other user's folder stays as `segments/last-entry.old-…`, which is never read and may be deleted.

**What remains.** If the first opening can write in `segments` but not in the ledger, the hash is not kept. The note is then replaced only when this build adds an entry.

**Independent check.** Stores of the real 5aa71dc were used. One was opened by root, and then folded by its owner until the noted entry was trimmed. It kept all its rows, and was backed up and restored.
A store that 5aa71dc had folded, two mirrors that were copied over again, six first openings at once and two back-ups of 5aa71dc were all accepted, with the right counts of rows.
Four copies that had gone their own way, three of them folded, were refused when they were copied over the store. Nothing was found.
