# Three more decisions were made on a stale state

**Found by** a developer, who [read every use of such a state](../0640-the-latest-state-as-a-type.md).

**How it showed.** All three need a gateway that is a moment behind.
- A stored call that was made again with a token that may only read got its matches with a table that had just been unshared.
- A batch was refused as `InvalidInput` for the parts of a load that had just been retracted.
- The overview lacked a table that had just been shared.

**Cause.** The tables of a receipt were filtered by what the gateway knew, which every other path had just brought up to date. The room for records was checked outside the retry on the latest state. The overview was filtered twice, first by the stale state.

**Fix.** Another user's table is shown only by a `Latest`. If the ledger does not answer after the batch is stored, the sender gets `OutcomeUnknown`, and sends it again. Both kinds of room are checked in the one retry.

**Test.** The last three in `crates/cluster/tests/mishaps/behind.rs`.

**Cost.** One more question to the ledger for a receipt that has another user's table, for a list of catalogs, and for an overview while other users have private tables. An ordinary visit asks none.
