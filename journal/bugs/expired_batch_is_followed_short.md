# An expired batch was given short, and with other objects

**Found by** an independent tester.

**How it showed.** `follow(rows=True)` gave a change of three rows whose table had two, one of them with another `object_id`. `search(batch=)` did the same.

**Cause.** Once a batch's own version had expired, it was read at the last version that had it, whatever had been withdrawn or merged meanwhile.

**Fix.** That is now `NotFound`, unless the ledger shows that the later version has the batch as it was stored. It counts each batch's withdrawn rows, so a withdrawal from another batch does not matter. A caller who gives `at` gets what that version has. The rows cannot be given as they were, for an expiry frees those that were withdrawn.

**Test.** `test_an_expired_batch_is_followed_as_it_was_stored_or_not_at_all` failed on release 0.6.

**Cost.** Any merge in a catalog refuses all its earlier batches that have expired, because the ledger does not know which batches have an object. A follower that is so far behind must begin from a search.
