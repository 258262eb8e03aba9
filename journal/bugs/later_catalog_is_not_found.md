# A gateway said that there was no such catalog, a moment after that catalog had been acknowledged

**Found by** a test that failed once, by chance.

**How it showed.** `test_unread_pairs_can_be_read_after_closing_and_with_a_catalog_that_came_later` failed once, by chance. A match of a batch with a catalog that came after it ended with `NotFound`. It has no script.

**Cause.** A query at an old version is answered from what its gateway knows already, which may be a moment out of date. But a query that names a batch may also name a later catalog, which that gateway had not yet heard of.

**Fix.** If such a query names a catalog that the gateway does not know, it first asks the ledger for the latest state (`pin_query`, in `cluster/src/gateway/read/query.rs`).

**Test.** `a_batch_is_matched_with_a_later_catalog_that_its_gateway_has_not_heard_of`, in `crates/cluster/tests/mishaps/repeats.rs`. It failed with the same error without the fix.

**Cost.** One more round trip to the ledger for such a query.

**Independent check.** 150 catalogs were made through one gateway, some in parts and some dropped and made again. Each was at once matched with an earlier batch through another gateway: by a count, by reading the rows, by a save, or by sending the batch's key again. Every call succeeded, and none had a pair.

**Since then** such a match has become `NotFound`, and this fix and its tests are gone: see [0100](../0100-receipts-that-said-what-was-not-so.md).
