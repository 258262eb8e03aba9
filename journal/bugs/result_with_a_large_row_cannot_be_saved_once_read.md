# A result with a very large row could not be saved once it had been read

**Found by** an independent tester of the fixes to answers.

**How it showed.** A statement's result with a row of over 8 MiB, as `array_agg` makes, could be saved only until it was read.

**Cause.** A result that [keeps its rows](../0600-a-result-reads-the-same-twice.md) is saved by uploading them, and an upload has a limit on its rows. This was a regression from that fix.

**Fix.** The statement that only stores such rows computes nothing, so it is free of an upload's limits on a row and on columns. Running the first statement again would have been simpler, and was done for over 1,000 columns,
but it saves other rows than were read.

**Test.** `test_rows_that_have_been_read_are_saved_though_no_upload_may_have_them`, in [`test_results_again.py`](../../tests/test_results_again.py), fails without the fix.

**Cost.** A cluster takes no message of over 32 MiB, so a result with a row of that size must still be saved before it is read.

**Independent check.** A tester found that [any user could write that statement](a_statements_text_lifts_the_limit_on_a_row.md), which is mended.
