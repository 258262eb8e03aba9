# A batch's match with a later catalog changed when that catalog was dropped and loaded again

**Found by** an independent tester of the latest fixes.

**How it showed.** In the script `later_catalog_changes_a_result`, a batch was matched with a catalog that came after it, with `keep="left"`. After that catalog was dropped, reading the same result
raised `NotFound`. After it was loaded again with another column, the result gave the left rows' values under the wrong names, without a word. It came of [an earlier fix](unread_pairs_cannot_be_read.md): commit 5aa71dc refused such a match.

**Cause.** The name meant whichever catalog had it at the time of each reading.

**Fix.** It means the first catalog to have had the name after the batch (`catalog_for_batch`, in `cluster/src/gateway/receipt.rs`). The ledger keeps that one for at least as long as the batch's version.

**Test.** `test_a_batch_matched_with_a_later_catalog_reads_the_same_whatever_becomes_of_that`, in `tests/test_receipts.py`, was seen to fail without the fix on an embedded store.

**Cost.** Such a match has the columns of that first catalog, even if the name has another by now. It has no pairs with either.

**Independent check.** Five kinds of match stayed the same through a retraction, drops and new loads. But the fix had caused a refusal if the name had first been that of a saved result (`later_catalog_was_first_a_saved_result`). Saved results are now passed over, and `test_a_later_catalog_is_not_hidden_by_a_saved_result_that_had_its_name` was seen to fail without that.

**Since then** such a match has become `NotFound`, and this fix and its tests are gone: see [0100](../0100-receipts-that-said-what-was-not-so.md).
