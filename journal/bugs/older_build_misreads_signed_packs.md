# An older build took a store with signed packs for one that had lost its files

**Found by** an independent check of another fix.

**How it showed.** A store of commit 5aa71dc was opened by the new build, and then by the old one again. That said "segment ... is not in ...; restore the file from a copy".

**Cause.** Opening rewrites the packs, under names that the old build passes over. It adds nothing to the ledger, so nothing told the old build that the format had changed.

**Fix.** Before a folder gets its first signed pack, its label changes from `disk-v2-` to `disk-v3-`, which the old build refuses by name. The disk keeps its id.
A disk that is only looked at, such as a stranger's, keeps its label too.

**Tests.** `a_disk_of_the_format_before_is_labelled_anew_before_it_takes_a_pack` in `crates/store/tests/store/labels.rs`, and
`test_its_packs_are_rewritten_so_that_they_say_whose_they_are` in `tests/backup/test_earlier_build.py`.

A store and a killed cluster of six nodes were also made by 5aa71dc, with merged segments, retractions, loads and a checkpoint, and backed up. The new build gave the same 135 answers and receipts
from each, and from both back-ups. The old build then refused the store, a node's disk and the ledger by name, and the packs were unchanged. The members of a ledger were upgraded one at a time.

**Cost.** One more look at a file's name for each pack that is written.

**Independent check.** The first opening of a small store of 5aa71dc was killed at 27 points in turn, at syncs, writes and deletions. Three of them left both labels.
Each time the store opened afterwards with the right rows, and ended with one signed pack for each batch.
