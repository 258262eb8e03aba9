# Served store with a ruined ledger shows as healthy

**Found by** an independent tester.

**How it showed.** A served store whose ledger is damaged in both of its files fails `health`, but its metrics and `/healthz` say that it is healthy.

**Cause.** The host puts the ledger's fault in `faulty_disks`, and `gateway/src/service/admin/vitals.rs` overwrites that list.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/served_store_with_a_ruined_ledger_shows_as_healthy.py` is expected to fail.
