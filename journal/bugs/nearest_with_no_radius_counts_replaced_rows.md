# A match with no radius counted rows that had been replaced

**Found by** an independent tester, in release 0.6.

**How it showed.** A catalog of 9 million rows that had been replaced five times was refused as having over 50 million, even at its first version.

**Cause.** The limit was checked against every segment that the catalog kept, whatever its versions.

**Fix.** It is checked against [the exact count of the version](old_receipt_with_a_prior_becomes_unreadable.md).

**Test.** `a_snapshot_knows_how_many_rows_its_version_had` in `crates/ledger/tests/state.rs` checks the count. The refusal itself takes 54 million rows, so only the tester's script shows it.

**Cost.** None.
