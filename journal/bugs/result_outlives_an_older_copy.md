# A result gave other rows if the store that was served to it was replaced by an older copy of its folder

**Found by** a developer, while mending [a wider bug](result_outlives_a_restore.md). Its script was `result_outlives_an_older_copy`.

**How it showed.** A notebook was connected to `skyweave serve`, and held a result. The server was stopped, and started at the same address on an older copy of the store's folder.
Once the copy had taken enough batches to reach the result's version, reading the result again gave the copy's rows, without a word.

**Cause.** A result named its store and its version, and a copy has the same name as its store.

**Fix.** A result, and a Flight SQL ticket, now also carry a digest of what the catalogs held at that version: their names and columns, the key and fingerprint of each batch, and each retraction (`crates/ledger/src/digest.rs`).
A gateway whose own version of that number has another digest refuses the reading with `NotFound`. A result from before the copy was made can still be read.

The ledger never changes any of those things while it keeps the version, and nothing about segments goes into the digest. So a sound result is never refused.

**Tests.** In `tests/backup/test_held_results.py`, both cases of a copy and the test of a Flight SQL ticket were seen to fail without the fix. The first of those is the old script.
Another test there reads two results after a retraction, a drop, expiry, a restart and merging. In `crates/ledger/tests/state.rs`, `the_digest_of_a_version_never_changes_while_the_version_is_kept` makes hundreds of random batches, parts,
retractions, drops, expiries and merges. After each it checks every kept version, also in a state that is read from a checkpoint and in one that is restored from a back-up. The test after it tells nine different copies apart.

**Cost.** This adds about 11 bytes to the very end of two messages. An earlier build ignores them, so the protocol's number has not changed, but a result is guarded only if both ends are new. No stored format has changed.
Each catalog keeps a running sum for each of its versions, so a query looks up one number for each catalog, however many batches there are. The sums take about 32 bytes of memory for each batch until its version expires,
and count towards the limit on the records of all batches. They are made again whenever a checkpoint is read.
With a catalog of a million batches, on a busy machine and in a lightly optimised build, a digest took 1.4 microseconds, and reading a checkpoint took 1.9 s instead of 0.5 s.

**Independent check.** A tester read held results again 2,096 times beside retractions, drops, expiry and restarts. None changed, and none was refused unless its version had expired. Results of a lost version were refused by copies that were behind, level and ahead. Two cases got through. The digest leaves out the columns' types, so a copy with the same bits in another type gave its own values. And a receipt whose pairs are read later carries no digest, so it gave a restored store's pairs once its key had the same version there. Both [have been mended](receipt_outlives_a_restore.md).
