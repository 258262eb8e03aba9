# A moved store never retracted from a quiet catalog

**Found by** an independent tester.

**How it showed.** A store was copied to another disk and used there. A catalog that got no batch kept its old batches for good, and `health` passed.

**Cause.** A restored catalog keeps what is too old until it is used, and a copy's leap was taken for a restore.

**Fix.** `State::unused_since_restore` asks about the restore that made this ledger, and passes over the leaps that came after it. Nothing that is stored has changed.

**Test.** `test_a_moved_store_retracts_from_every_catalog_once_it_is_used` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** None.
