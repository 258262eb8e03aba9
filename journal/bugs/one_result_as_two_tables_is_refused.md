# One result was refused as two tables of a call

**Found by** an independent tester of the clients.

**How it showed.** A statement was given the same unread result, with an `avg` or a `LIMIT`, under two names. It failed because another reading had got other rows. This was a regression.

**Cause.** Both tables were read at once, and [such readings must agree](../0650-a-large-result-reads-the-same-twice.md).

**Fix.** Such a result is read once before either table is sent, and both then come from the rows that it keeps.

**Test.** `test_a_result_that_is_two_tables_of_one_call_has_the_same_rows_in_both`, in [`test_results_again.py`](../../tests/test_results_again.py), fails without the fix.

**Cost.** None, for the statement now runs once and not twice.

**Independent check.** One unread LIMIT result joined with itself under two names gave its 10 rows.
