# Proving the packs that were never signed

## The problem

A pack of release 0.2 does not say which segments it was written for. If a repair of the file system gave it another pack's bytes, it passed every checksum, was served, and was then rewritten and signed.
[An embedded store counted its rows](bugs/old_pack_with_anothers_bytes_is_signed.md), which misses two visits of the same stars. A cluster checked nothing, for its nodes do not know the ledger.

## The rule

**An unsigned pack is not served, and not signed, until something outside it has vouched for its rows.**

| evidence | what it covers | where we use it |
|---|---|---|
| The ledger's count of each segment's rows | Most swaps | Everywhere |
| The ledger's fingerprint of each batch | Home rows. It is a sum over all the batch's segments, so it says that one is wrong, but not which. A saved result has none | An embedded store, which has nothing else |
| Another holder's copy | Every row and column, margins and saved results too, one segment at a time | A cluster |

The design review proposed fingerprints for clusters too. We found that copies say more with less: a failed sum would have had to be traced to one node by comparing copies anyway.

A node treats an unproven segment as one that it lacks. That needed no new state anywhere else: `health` fails, queries go to other holders or fail, and a copy that is never proven is repaired like any lost one.
The steward asks each holder for a hash of the values, and tells those that agree. We hash values and not bytes, because one holder may already have rewritten its copy in today's format.

At first only the steward did this. But a cluster that has just started has none for several seconds, so the first queries after `cluster up` failed. `health`, which whoever upgrades waits for anyway, now does up to 3 s of it too.

## What is left, and why

A cluster's last copy is accepted on its count of rows, once the other holders have been written off. To refuse it would lose rows that are almost surely right.
For the same reason an embedded store sets a pack aside only on a mismatch, and not because a batch cannot be summed. That is so for a retracted batch, whose rows may be gone, an unfinished load,
and columns of structures, which that release hashed in another way. Two saved results with the same columns and counts cannot be told apart by anything that was recorded.

Packs that releases 0.3 to 0.5 have already signed are not checked again. The review suggested doing that in `health`, and we did not build it.

The tests needed a sound pack with other values and the same counts. Adding CRC-32's own polynomial to a declination makes one, for no checksum changes.
