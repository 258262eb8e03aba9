# A writer that ran into a damaged ledger did not mend it

**Found by** an independent tester of the operator's tools.

**How it showed.** The first sector of `ledger.sqlite` was zeroed under a Python program that was taking batches. Its next batch failed with "restore it from a copy". The program ended, and the store never opened again.
On a full disk, where no mending is possible, the program was told only that the disk was full. The manual told it to take a back-up, for which Python has no call.

**Cause.** Only a check mended the file, and a steady writer meets the damage before a check is due. The reason why a mending had failed was only logged.

**Fix.** The log counts the appends that damage has refused. Whoever makes one runs the check, and appends again if that mended the file (`propose`, in `cluster/src/roster/mod.rs`). A refused append was certainly not applied, so that is safe.
If the mending fails, the writer gets its reason, and is told to keep the process running. It can then make room and write again, or export its catalogs. Python still has no call for a back-up.

**Tests.** `test_a_writer_that_runs_into_the_damage_mends_it_and_goes_on` and `test_a_sender_that_cannot_mend_the_ledger_is_told_how_to_save_the_store`, in `tests/embedded/test_mending.py`.

**Cost.** None for a sound ledger.
