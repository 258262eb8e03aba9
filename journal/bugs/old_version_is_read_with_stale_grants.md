# A table that had just become private was read at an old version

**Found by** an independent tester of sharing.

**How it showed.** After a public result was renamed into a private space, another gateway gave its rows to another user who asked with `at`. After an `unshare`, `information_schema` still listed the table at an old version.

**Cause.** An old version was pinned without asking the ledger, unless the name or the statement had a `~` in it.

**Fix.** [Every query is planned on the latest state](acknowledged_key_is_unknown_at_an_old_version.md). The key of a query's batch is now also looked up on the state that hides private tables. The console's overview had the same mistake, and now asks the ledger before it lists another user's table.

**Test.** `a_table_that_has_just_become_private_is_hidden_in_its_old_versions` and `an_overview_lacks_a_table_that_has_just_been_unshared`, in `crates/cluster/tests/mishaps/behind.rs`.

**Cost.** That of the other entry.

**Independent check.** A developer who did not write the fix asked a second gateway for a table just after its unshare: by a search and by SQL at an old version, a group, its batches, a receipt and a visit. All sixty were `NotFound`.

**Independent check.** A tester tried a held result, SQL at an old version, a save, a list of batches, a receipt's match and explain through another gateway just after an unshare. All twelve calls got NotFound.
