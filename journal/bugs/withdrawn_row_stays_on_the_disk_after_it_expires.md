# A later withdrawal kept an expired one on the disk

**Found by** an independent tester.

**How it showed.** A withdrawn row's values were still in a pack after its versions had expired and the store had been opened three times.

**Cause.** A sweep rewrites a mostly live pack only if something was removed by the oldest version that is kept. The ledger remembers only a catalog's last withdrawal, and passed that over if it was later.

**Fix.** If a catalog had tombstones by that version and has withdrawn rows since, the version itself counts as a removal. The cluster's steward asks the same function.

**Test.** `test_a_later_withdrawal_does_not_keep_an_expired_one_on_the_disk` failed on release 0.6, for a catalog and for objects.

**Cost.** Such a store also rewrites packs whose dead bytes are only left over from merging.
