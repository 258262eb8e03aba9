# A mirror of a store of commit 5aa71dc could be refused when it was refreshed

**Found by** an independent tester of the recent fixes, with the real program of that commit.

**How it showed.** A mirror of such a store was read with this build. The original went on under `5aa71dc` until it had folded its log twice, was upgraded, and was copied over the mirror again.
The mirror was then refused, as a copy that "has gone its own way".

**Cause.** When the mirror was read, it noted only a hash of its last entry. The earlier build trims that entry from the original, so the new ledger could not show that it ever had it.

**Fix.** The mirror also notes the digest of its catalogs, which any later ledger of the same history can work out again (`cluster/src/embedded/old_digests.rs`).
Simply to accept such a ledger [had been tried](copies_of_an_old_store_look_alike.md), and a store then lost its own batches.

**Test.** `test_a_mirror_is_refreshed_though_an_earlier_build_has_trimmed_its_last_entry`, in `tests/embedded/test_wrong_ledger.py`.

**Cost.** Until such a store is next changed, whoever opens it alone reads its ledger twice.

**What cannot be told.** If the original has also expired the mirror's version, nothing is left to compare. The mirror is then refused, and must be copied once into an empty folder.
