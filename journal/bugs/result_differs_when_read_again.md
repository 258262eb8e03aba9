# A result could differ when it was read again

**Found by** a review of the manual's limits.

**How it showed.** Two calls of `to_arrow()` on one statement gave different rows, if it had a `LIMIT` with no full order, ties in a window, or a sum of floats.

**Cause.** Each reading ran the statement again, and the nodes answer in no fixed order.

**Fix.** The client keeps the first whole reading of such a statement, up to 64 MiB. [The decision](../0600-a-result-reads-the-same-twice.md) has the other options, and what remains.

**Test.** `test_a_statement_with_several_right_answers_keeps_to_one`, in `tests/test_results_again.py`. It fails without the fix.

**Cost.** Such a `Result` holds its rows for as long as it lives. Saving it after a reading sends them back to a gateway.

**Independent check.** A tester found that [one result was refused as two tables of a call](one_result_as_two_tables_is_refused.md), which is mended.
