# A restore brought a revoked token back

**Found by** an independent tester.

**How it showed.** A token that was revoked after the back-up worked again in the restored store. Revoking it there first made a version, and the restore was then refused.

**Cause.** A restore replaced the target's revocations with the back-up's.

**Fix.** It now keeps both, and adds those of the newest back-up at the place if an older one is restored. At level 2, a revocation makes no version in a store that has none.

**Test.** `test_a_token_that_was_revoked_after_the_back_up_stays_revoked` in `tests/backup/test_times_and_tokens.py`.

**Cost.** None.

**What remains.** A revocation that is in no back-up was lost with the store, like a batch, and has to be made again in the target. To refuse every older token would stop all senders after each restore.
