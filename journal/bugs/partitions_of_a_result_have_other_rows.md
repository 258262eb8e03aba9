# The partitions of a result had other rows than it had given

**Found by** an independent tester of the core.

**How it showed.** A result with a bare `LIMIT` was read. Its `partitions()` and its `to_dask()` then had other rows.

**Cause.** A partition carried only the statement, which its reader ran again.

**Fix.** Such a result is one partition anyway. That now carries the rows that were kept, or [their digest](../0650-a-large-result-reads-the-same-twice.md) if they were too many.

**Test.** `test_the_partitions_of_a_result_that_has_been_read_have_its_rows`, in [`test_results_again.py`](../../tests/test_results_again.py), fails without the fix.

**Cost.** That partition is as large as its rows.
