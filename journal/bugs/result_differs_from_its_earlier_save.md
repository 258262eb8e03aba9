# A result can differ from a save that came before its first reading

**Found by** the developer who [made readings agree](../0650-a-large-result-reads-the-same-twice.md).

**How it showed.** A statement has a `LIMIT` with no full order, ties in a window or sums of floats. Its result is saved and then read, and the two have different rows, both right. A count or a `head` before the first reading can differ too.

**Cause.** The rows of such a save never reach the client, so it has nothing to keep.

**Fix.** Later readings, counts, partitions and saves [come from the saved table](../0691-a-saved-result-is-read-from-its-table.md). `head` says that its rows may differ each time. [A count that comes first](count_differs_from_a_later_reading.md) is still a run of its own.

**Test.** `test_a_statement_that_is_saved_before_it_is_read_keeps_to_the_saved_rows`, in [`test_results_again.py`](../../tests/test_results_again.py), fails without the fix.

**Cost.** None for a result that is only saved.

**Independent check.** Saved results of about 30 column types read back the same, as did counts, partitions and readings after a rename and a drop, and 76 readings with processes killed kept the saved rows and their order.
