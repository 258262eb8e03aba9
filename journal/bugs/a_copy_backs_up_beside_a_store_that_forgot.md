# A copy of a store was let into the store's place for back-ups, and a restore then gave the other's rows

**Found by** a developer or a checker (the record does not say which), by reading.

**How it showed.** It was found by reading, and has no script. A store was copied. It then made a catalog, dropped it, expired it, and was backed up at version 5.
The copy took a batch, and its back-up of version 2 to the same place succeeded. A restore takes the highest version, which lacked that batch.
This is what somebody would meet who went back to an older copy of a store, and kept backing up to the same place. [The documents](../../docs/operating/backup.md) promise a refusal.

**Cause.** Two histories were compared only at versions that both still knew. A catalog that has been dropped and has expired leaves only the version of its last drop.

**Fix.** Each must have every change that the other knows of, up to its own version. It may lack one only if it has dropped that very catalog since
(`fits_in_the_past_of`, in `crates/backup/src/ownership.rs`). That also replaces a second rule, which was for back-ups of the same version.

**Tests.** Both cases of `test_a_copy_is_told_apart_though_the_other_has_forgotten_all_it_did_since`, in `tests/backup/test_files.py`, were seen to fail without the fix. The test after it guards against a false refusal.

**Cost.** None.

**What remains.** If all that a copy has done since is in catalogs whose names the other has dropped and expired, nothing is left by which to tell them apart.
Its back-up was then accepted, though a restore did not give it. That [has since been mended](a_copy_backs_up_where_its_catalog_expired.md).

Forty random histories of batches, loads, saves, retractions, drops and expiries were backed up 644 times along the way, and none was refused. Of the forty copies that then took ten random steps of their own, 39 were refused, and 36 before the fix.

**Independent check.** Seventy-two more random histories of batches, parts, saves, retractions, drops and expiries were backed up 360 times, and none was refused. A copy of each then took a batch in a catalog
that both kept, while the store made and dropped another, and both went on at random. All 72 copies were refused. What remains, above, was not tried.

**Independent check.** A later one looked for false refusals. The real `5aa71dc` made 28 random histories of batches, loads, saves, retractions, drops and expiries, and backed each up twice.
This build went on with them, and backed them up to the same places 588 times, mostly two at once and while the history grew. None was refused, and every restore had the store's rows.
