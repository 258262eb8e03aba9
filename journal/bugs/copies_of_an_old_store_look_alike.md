# Two copies of a store that had parted under commit 5aa71dc were not told apart

**Found by** a developer or a checker (the record does not say which), by reading.

**How it showed.** It was found by reading, and has no script. A store and its copy each went on under that commit, the copy for longer. This build then opened the store, and added nothing.
With the copy's ledger in its place, the store opened without a word, and lacked its own last batch.

**Cause.** Copies are told apart by [who wrote the last entry](ledger_of_a_copy_deletes_later_batches.md). That commit recorded no writers, so all its entries counted as having the same one.

**Fix.** For such an entry, a hash of its bytes stands in for the writer.

**Test.** `test_copies_that_parted_under_an_earlier_build_are_told_apart`, in `tests/embedded/test_wrong_ledger.py`. It was seen to fail without the fix.

**Cost.** Until this build adds an entry to such a store, each call reads its last entry.

A copy with the very same entry at that position needed [another fix](old_store_takes_a_copys_ledger.md).

**Independent check.** At first a copy also passed if it had folded that entry away. That was tried with stores of the real `5aa71dc`, whose copy took 3,600 more batches and was then copied over the store.
The store opened without a word, lacked its own batches, and deleted all 41 of its packs. Now an entry that cannot be compared is not taken for the store's own, and the same trial is refused with nothing deleted.
The test is `test_such_a_copy_is_refused_too_if_it_has_folded_away_the_entry_that_would_tell`, which was seen to fail without that. The price is that a mirror which was last refreshed with that commit's
entries is refused too, if its original has folded its log twice since. It must then be copied once into an empty folder.

**Independent check.** A later one looked for honest stores that are now refused. A store of the real `5aa71dc` with 3,700 batches took 5,600 more, was folded until its old entries were trimmed, and opened each time with all its rows.
But [one whose `segments/last-entry` belongs to another user was refused](store_first_opened_by_root_is_refused.md) after two folds, which has since been mended.

**Keeping the rows.** If no later build had opened a store of that commit, an older copy's ledger was still accepted there, and the later batches were swept. To refuse it is impossible,
for that build left the very same files after an ingest that was killed just before its commit. So while a ledger's last entry has no writer, the packs that it has never heard of are
moved to `segments/unclaimed`, and not deleted. The test is `test_a_ledger_of_a_build_that_left_no_witness_deletes_no_pack_that_it_never_knew`, in `tests/embedded/test_evidence.py`.
It uses a store that was made to look like that commit's, and not the real program.
