# A gateway that was behind took a match on a column that its catalog no longer had

**Found by** a developer, by reading the code.

**How it showed.** A reference catalog was dropped and loaded again without a column. A visit that asked for that column was stored, with a table that could never be read. Any other gateway refused it.

**Cause.** Matches were checked only on the state that admitted the batch, which may be half a second old.

**Fix.** They are checked again when the commit is fitted. The ledger sends a commit back if a catalog that it matches took its name after that. Entries of earlier formats keep their verdicts.

**Test.** `a_match_may_not_ask_for_a_column_that_only_a_dropped_catalog_had`, in [`behind.rs`](../../crates/gateway/tests/mishaps/behind.rs).

**Cost.** Each of a visit's matches is looked up once more in the gateway's cache of tasks.
