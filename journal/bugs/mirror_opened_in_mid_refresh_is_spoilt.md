# A mirror that was opened during its refresh was spoilt

**Found by** an independent tester.

**How it showed.** The new packs had been copied, and the new ledger had not. An opening then deleted those packs as garbage, and the refreshed mirror lacked them.

**Cause.** An opening tidied a mirror as it does any store.

**Fix.** A copy is not tidied if it lacks a file that its ledger names, or if a pack that the ledger does not name has come since the ledger last changed.

**Test.** `test_a_mirror_that_is_opened_in_mid_refresh_keeps_the_files_that_have_come` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** Such a copy's garbage stays until its next refresh or change.
