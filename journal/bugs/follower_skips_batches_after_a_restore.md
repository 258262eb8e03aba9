# A consumer that resumed after a restore missed batches

**Found by** a review of the manual's warnings.

**How it showed.** A consumer saved the version that it had reached. The store was restored from an earlier back-up, and took new batches under the lost versions' numbers. The consumer resumed, and never got those batches. A published `at=` likewise gave other rows.

**Cause.** A saved version is a bare number, and a restored store counted on from its back-up's.

**Fix.** A restored store's new versions leap past all the numbers that can have been used, and those in the gap are refused ([0570](../0570-a-restore-leaps.md)). Two places had assumed that versions are small or close together. The mark of a rewritten segment had 48 bits for a version, so from late 2028 it would have been cut short. And the estimate of a snapshot's rows shared a segment's rows evenly among its versions.

**Test.** [`test_lost_versions.py`](../../tests/backup/test_lost_versions.py), all of which fails without the fix.

**Cost.** The first version after a restore is no longer the back-up's plus one, and it has 15 digits. Each commit looks into a map that is nearly always empty.

**Independent check.** A tester restored one back-up twice and also restored a back-up of a restored store, then used old versions with follow, batches and at. Lost versions were refused, and kept ones gave every later batch.
