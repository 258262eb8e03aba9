# Old gateway calls an upgraded ledger damaged

**Found by** an independent tester.

**How it showed.** A gateway of release 0.5 says that an upgraded cluster's ledger is damaged, and should be restored from a copy.

**Cause.** A compressed checkpoint is a bare zstd frame (`ledger/src/compression.rs`), and release 0.5 looks at the checksum before the format. The script needs that release, as `SKYWEAVE_OLD_BIN`.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/old_gateway_calls_an_upgraded_ledger_damaged.py` is expected to fail.
