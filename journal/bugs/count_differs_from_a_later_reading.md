# A count could differ from a later reading of its result

**Found by** the developer who [made readings agree](../0650-a-large-result-reads-the-same-twice.md).

**How it showed.** A statement filters or groups the rows of a `LIMIT` that has no full order. Its result is counted and then read, and the two numbers differ. Each is right for some run.

**Cause.** A count brings no rows, so the client had nothing to keep.

**Fix.** The planner says whether the number of rows may vary, which it may only if a filter, a join or a group stands above a part that varies. Only then does `count` make the first reading, and count that.
To read every result that may vary would have been simpler, but would have fetched all the rows of a plain `LIMIT`, a window or a grouped average to count them.

**Cost.** `WHERE mag < (SELECT ... LIMIT 1)` is read when it is counted, even if its `ORDER BY` has no ties. If it has over 1 GiB, it can no longer be saved after that.

**Test.** `test_a_result_that_is_counted_first_is_read_with_as_many_rows` and `test_a_count_that_cannot_vary_reads_no_rows`, in [`test_results_again.py`](../../tests/test_results_again.py).
