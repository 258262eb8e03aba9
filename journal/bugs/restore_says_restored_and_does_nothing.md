# `restore` said "restored" to a target whose rows were gone

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `restore_says_restored_and_does_nothing`, a back-up is restored, and the catalog is then dropped and expired, or its
packs are deleted. Restoring the same back-up there again exited with 0, and did nothing.

**Cause.** A repeated restore must succeed, so that a doubt can be settled. But the gateway asked only whether the target had once begun as that back-up.

**Fix.** A repeat succeeds only if nothing of the back-up has been dropped, retracted or expired since, and every segment of it can be read
right now. Otherwise the error says that it was restored earlier, and to use a new target.

**Tests.** `test_a_restore_is_not_taken_for_a_repeat_once_its_rows_were_taken_away` and `..._once_its_files_are_lost`, in `tests/backup/test_files.py`.

**Cost.** A repeated restore reads all the rows once, where it used to return at once.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. A copy of a store's folder has the store's name, so its back-up of the same version, with other rows, was still taken for a repeat. The batches, retractions and drops are now compared too (`test_a_restore_is_not_taken_for_a_repeat_of_one_from_a_copy_of_its_store`).

A second check broke that comparison, which asked only whether the target had all that the back-up had. A twin's back-up was still "restored" if the target had
a retraction, a batch or a catalog more at that version, or a column under another name. The two must now be the same up to that version
(`test_a_restore_is_no_repeat_of_a_twin_that_differs_in_one_thing`, whose four cases were seen to fail).
