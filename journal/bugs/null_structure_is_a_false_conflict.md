# A batch with a null structure was a `Conflict` when it was sent again to a newer build

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was found by reading. Commit 51ed86c changed the fingerprint of a null structure, and the ledger's format stayed the same.
The test below gives a store the fingerprints that commit 63309cb would have taken, and the very same rows were then refused as "other data".
A sender who took the advice to choose a new key would have stored them twice.

**Cause.** The ledger does not say which way a fingerprint was taken. To accept the old one too would be wrong, for it is also the present fingerprint of a structure of nulls.

**Fix.** Before a batch is called a conflict, a gateway hashes the rows that are stored under its key afresh, and compares with that (`gateway/repeats.rs`).
It does so only if the catalog has structures, and the two batches have as many rows.

**Test.** `the_same_rows_are_a_repeat_whatever_fingerprint_they_were_given_and_no_others_are`, in `crates/cluster/tests/mishaps/repeats.rs`.

**Cost.** Such a conflict reads the stored batch, or the whole load for a part. It is `Unavailable` while those rows cannot be reached.

**What remains.** If the batch was retracted and its rows have been freed, it is still a `Conflict`. And under a key from before 51ed86c, a structure of nulls still passes
for the null structure that was stored, as it did in that build. That is now a stated limit. Once the rows are freed, only the old fingerprint is left. It is the same bytes as
today's fingerprint of other rows, so to accept it would give those a false receipt. Either answer stores nothing, and has the same remedy, which is a new key.

**Independent check.** Reading showed that the key was looked up afresh once the rows had come. If the catalog had been dropped and made anew with those very rows meanwhile,
they were given the receipt of the dropped batch, which had other rows. The key must now still have the fingerprint that it had when the batch was admitted
(`other_rows_are_not_given_a_batchs_receipt_because_a_later_catalog_has_them`).
That test was seen to fail with the fix taken out.
