# A result that was held while an older back-up was restored gave other rows

**Found by** an independent tester of operations. Its script was `result_outlives_a_restore`.

**How it showed.** A notebook held a result of version 2. The cluster was lost, and a back-up of version 1 was restored into a new one at the same address.
Once that had taken a batch, reading the same result again gave the new cluster's version 2, without a word.

**Cause.** A result named only the number of its version, and not the cluster that had it.

**Fix.** A gateway now names its cluster when it prepares a query, and the client repeats that at every reading. So does a Flight SQL ticket. Another cluster refuses the reading with `NotFound`,
unless it was restored from a back-up that has that version (`check_shares`, in `crates/ledger/src/contents.rs`).

**Tests.** Both cases in `tests/backup/test_held_results.py` were seen to fail without the fix. The script passes.

**Cost.** This adds to the protocol: about 20 bytes at the very end of two messages, which an earlier build ignores (`crates/protocol/src/trailer.rs`). The protocol's number has not changed, and old and new builds still work together,
but a result is guarded only if both ends are new. `builds_with_and_without_the_origin_of_a_query_understand_each_other`, in `crates/wire/src/gateway/mod.rs`, checks both directions.
A cluster remembers only the back-up that it came from, so a result that is held through two restores is refused, even if its version has survived both.

**What remained, and was mended later.** A copy of a store's folder has the store's name, so [it was not told apart](result_outlives_an_older_copy.md).
