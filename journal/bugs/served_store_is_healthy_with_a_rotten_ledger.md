# A served store with a rotten ledger was healthy, and took batches that were then lost

**Found by** an independent tester of the embedded store.

**How it showed.** One bit of an entry rotted while `skyweave serve` ran. `health --check` passed sixty times, and sixty more batches were acknowledged. After a restart nothing could be read.

**Cause.** A process reads each entry once, and the scrub covered only the packs.

**Fix.** The ledger's file is read afresh, as an opening would read it: for each `health`, in the background of a served store, and now and then before a batch (`embedded/ledger_check.rs`).
If it is damaged, the process writes a checkpoint from its memory and checks again. If that does not help, `health` says to take a back-up, and the log takes no entry.

**Test.** `test_a_served_store_mends_its_ledger_before_it_is_called_healthy` and the test after it, in `tests/embedded/test_evidence.py`.

**Cost.** Unasked checks are at least ten seconds apart, and take at most a 500th of the time. One batch may wait for each. `health` reads the whole ledger.

**What remains.** Rot between the last check and the end of the process is found only by the next opening. An embedded store has no second copy.

**Independent check.** A tester of this fix found [rotten_table_of_writers_passes_health](rotten_table_of_writers_passes_health.md), [idle_server_cannot_mend_anothers_entries](idle_server_cannot_mend_anothers_entries.md).
