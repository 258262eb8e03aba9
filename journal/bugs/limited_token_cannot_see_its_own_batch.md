# A limited token could neither see nor cancel its own batch's match

**Found by** an independent tester of the core.

**How it showed.** `queries()` was empty for a token made with `--catalogs`, while the operator saw its batch's long match.

**Cause.** Such a token's work is listed under an account of its own, but a batch was listed under its user's name. So that user's other tokens saw it instead.

**Fix.** A batch's author carries the account within its gateway. It is not written to the ledger.

**Test.** `a_limited_token_may_cancel_its_own_batch_and_its_users_other_tokens_do_not_see_it`, in `crates/cluster/src/gateway/sharing/mod.rs`.

**Cost.** One more short string for each batch.

**Independent check.** An independent tester sent batches of 900 and 5,000 rows with a limited token, which saw and cancelled the matches of each. The same user's full token, that user's token for other catalogs and another user's token for the same catalogs could do neither. The operator saw both.
