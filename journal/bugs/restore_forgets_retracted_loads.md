# A late part of a retracted load was accepted after a restore

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was found by reading, and the test below proves it. A load is retracted while one of its parts is still being sent.
The store is backed up and restored, and the part arrives there. It was accepted, and so could take the place of a part of the next load with that key.

**Cause.** The ledger remembers when each load was given up, but a back-up keeps nothing about unfinished loads.

**Fix.** The ledger refuses a new part that was first sent at a version before the one that was restored. Its load cannot have survived
the restore in any case. A part that is already stored still gets its receipt.

**Test.** `a_late_part_of_a_retracted_load_is_refused_after_a_restore_too` in `crates/cluster/tests/mishaps/loads.rs`.

**Cost.** A part that is on its way while a restore commits has to be sent again. No format changed.

**Independent check.** The test had never been seen to fail. With the fix taken out it does, and the part is stored. The check was made only when a part was admitted, so a restore that landed before the part's commit escaped it. The ledger now makes it at the commit (`a_part_that_was_admitted_before_a_restore_is_refused_after_it`). The refusal is also marked as final, so that a sender does not repeat it until its timeout.
