# A resend stayed in doubt for ever once its catalog had been loaded anew

**Found by** an independent tester of the cluster's core.

**How it showed.** A batch with `replaces` lost its answer, and its catalog was dropped and loaded again. Every resend on that connection was `OutcomeUnknown`. This was a regression.

**Cause.** [Our fix for hidden catalogs](resend_is_told_not_found.md) turned any `NotFound` into a doubt if an earlier call had stored the batch, even in a catalog that had gone.

**Fix.** The refusal stands if the sender may write to the name, and its catalog is absent or newer than that commit.

**Test.** `test_a_resend_is_told_that_a_reloaded_catalog_lacks_what_it_replaces`, in [`test_lost_answers.py`](../../tests/cluster/test_lost_answers.py), fails without the fix.

**Cost.** One more call, in that case only.

**Independent check.** The tester only ran the finder's script, and the resend was told NotFound.
