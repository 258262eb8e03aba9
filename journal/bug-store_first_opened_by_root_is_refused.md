# A store of 5aa71dc is later refused to its owner, if root was the first to open it with this build

**This bug is open.** Its script is `tests/known_issues/store_first_opened_by_root_is_refused.py`. It comes of [another fix](bug-copies_of_an_old_store_look_alike.md), which is kept, because that bug lost batches and this one loses nothing.

**How it shows.** An ordinary user made a store with commit 5aa71dc, and root then counted its rows once with this build. The user added eight batches with very long descriptions, which folded the ledger twice,
as about 8,200 ordinary ones would. From then on the store was refused, as if it had the ledger of a copy. Nothing was deleted.

**Cause.** Whoever first opens such a store makes the folder `segments/last-entry`, and notes there a hash of the old build's last entry. The owner may not write in root's folder, and a failure to note an entry is ignored.
So that note stays. Once its entry has been trimmed from the ledger it cannot be compared, and it is taken for another ledger's. Until then the store is also less well guarded against a copy's ledger.

**What was tried.** No fix, for lack of time. If a note cannot be made, `Witness::note` could rename that folder and make a new one, which needs only the right to write in `segments`.

**What to do meanwhile.** Let the owner be the first to open a store after the upgrade. If it is too late, delete `segments/last-entry` as root. The store then opened with its rows.
