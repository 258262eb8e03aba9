# A store that root had served first could not be served by its owner

**Found by** an independent tester of [the fix for root's back-ups](back_up_by_root_locks_the_owner_out.md).

**How it showed.** The store's `secrets` belonged to root, so its owner could neither serve nor copy it.

**Cause.** `serve` makes that folder itself, and did not give it away as the store does its files.

**Fix.** It gives the folder to the store's owner before putting it in place. It stays closed to everyone else.

**Test.** `test_all_that_root_makes_in_a_users_store_belongs_to_that_user`, in `tests/embedded/test_copies.py`.

**Cost.** None.
