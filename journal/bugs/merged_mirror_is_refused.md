# A mirror that had only been read was refused after its next copying

**Found by** an independent check of another fix.

**How it showed.** A store with 300 small batches was copied to a mirror with `cp -r`, and somebody read the mirror. After the next copying the mirror
was refused as a copy that had gone its own way. Nothing was deleted. It has no script, for it was caused by [another fix](folder_copied_over_a_store_loses_batches.md).

**Cause.** Whoever opens a store alone merges its small batches, and that makes entries in the ledger. The mirror's segments remembered the last of those, which the original's ledger lacks.

**Fix.** If a store's last entries are only tidying, the name of the file in `segments/last-entry` also gives the last entry that anybody asked for.
A ledger that lacks the tidying is accepted if all of these hold:

- It has that earlier entry, so no batch, retraction or drop is forgotten.
- It reaches `highest-position`, and every segment that it names is there. A ledger that was copied by itself fails this, for the merge has deleted its segments.
- No other process has the store open. Such a process would apply the original's later entries on top of the mirror's merges, so it is still refused.

**Tests.** `test_a_mirror_that_has_merged_may_be_copied_over_again`, in `tests/embedded/test_wrong_ledger.py`, was seen to fail without the fix.
The four tests after it show what must still be refused. Three of those were seen to fail when the condition that they guard was taken out.

**Cost.** None in ordinary use. The first opening after such a copying reads the ledger twice.

**A fault in the first fix.** Only the name of that file said which entries were tidying. The opening of a mirror was then killed at every second write in turn, and in 8 of 76 cases
the mirror was refused after the next copying, for the kill had come between an entry and its name. The ledger itself now says so, by the name of the writer.
The test is `test_a_mirror_is_accepted_though_its_reader_died_before_it_noted_a_merge`, which failed with the first fix. None of the 76 cases is refused now.

**Independent check.** Three copies of a store took random batches, retractions and expiries, and were copied over one another, whole or only the ledger, about 400 times. That was with the first fix.
No copy that lacked a change of the store's was accepted, and no refusal deleted a pack. With both fixes, a mirror was refreshed 22 times after it had merged, and each time had exactly its original's rows.
Mirrors with a batch, a retraction or a drop of their own were refused 61 times of 61, five of them after they had merged as well. No process was killed in these trials.
The check did find [a way to lose the batches of a store of 5aa71dc](copies_of_an_old_store_look_alike.md).

**Independent check.** A later one began with stores of the real `5aa71dc`, and killed their writers 147 times at random moments, one or three at once, while they opened, merged and committed.
The store was copied over its mirror 85 times, and about half of those times the mirror's first reader was killed too. Neither was ever refused, and each had every acknowledged row once.
