# A mirror that was opened during its refresh was spoilt

**Found by** an independent tester.

**How it showed.** The new packs had been copied, and the new ledger had not. An opening then deleted those packs as garbage, and the refreshed mirror lacked them. An opening that found half of the new ledger took it for damaged, and put the old one back from its spare.

**Cause.** An opening tidied a mirror as it does any store.

**Fix.** A copy is not tidied if it lacks a file that its ledger names, or if a pack that the ledger does not name has come since the ledger last changed. Nor is its ledger mended by an opening, but only by a write or by `health`.

**Test.** `test_a_mirror_that_is_opened_in_mid_refresh_keeps_the_files_that_have_come` and `test_nor_does_it_replace_a_ledger_that_is_half_copied` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** Such a copy's garbage stays until its next refresh or change.
