# A store that an older copy of itself was copied over forgot its later batches, and deleted their rows

**Found by** an independent check of another fix.

**How it showed.** A store's folder was copied, and the store then took another batch. The copy was copied back over it, as `cp -r copy/. store` or `rsync`
would do. The store opened without a word, had no such batch, and swept its pack. So even with the right ledger put back, the rows were gone.
It was the same if the copy had gone its own way meanwhile. A process that had the store open counted 3 rows, where the store had 6 and the copy 1.

**Cause.** The segments [remembered the ledger's last entry](ledger_of_a_copy_deletes_later_batches.md) in `highest-position`. The copy has a file of
that name too, so the copying replaced the ledger and its witness together.

**Fix.** The last entry is remembered as the *name* of an empty file in `segments/last-entry` (`crates/ledger/src/witness.rs`). Copying adds the copy's name and leaves ours.
A ledger must have every entry that is named there, which each call checks. So a newer copy may still be copied over an older one that has not changed.
A store of commit 5aa71dc gets its name when it is first opened alone, once its ledger has passed the other checks.

**Tests.** The five from `test_a_copy_that_is_copied_over_its_store_is_refused_and_deletes_nothing` on, in `tests/embedded/test_wrong_ledger.py`.
Two of them passed before the fix: an unrelated store was already refused, and a mirror must go on working.

**Cost.** Each entry makes one empty file and deletes another, without a sync, and each call lists that folder. Whoever means to go back to an older copy must copy it into an empty folder.

**What it cannot do.** The copying itself destroys the store's ledger, so the later batches come back only if that was kept somewhere. And a tool that also deletes, such as
`rsync --delete`, leaves exactly the older store, with nothing to tell it by.

**Independent check.** Three writers at once were killed at random, in ten rounds, on a store that 5aa71dc had begun. After some rounds `last-entry` was given its stale names back, or only a stale one,
or was deleted, as a loss of power might leave it. The store was never refused, and kept all 741 acknowledged batches. One honest use is now refused, and that is a further cost. A mirror that is only read
still merges its small batches when it is opened, and so goes its own way. One of 300 batches did, and was refused after the next copying, with nothing deleted. [That has since been mended](merged_mirror_is_refused.md).
Two earlier tests in that file were changed, and are as strict: each still spoils the store in the old way, and now removes `last-entry` too, so that the older checks are still reached.
