# Some comparisons still took a VOTable's times for text

**Found by** an independent tester of the clients.

**How it showed.** `HAVING min(t) < '2024-01-02 12:00:00'`, `USING (t)` and `t IN (SELECT ...)` silently lost rows, where `WHERE` and `ON` were right.

**Cause.** Only a plain comparison looked for `xtype="timestamp"`. An aggregate's result has no such label, and the keys of a join or a subquery are settled elsewhere.

**Fix.** `min`, `max` and those keys now read such a column as times (`read_as_declared` in `query/src/times.rs`).

**Test.** `test_times_are_compared_as_times_in_aggregates_subqueries_and_joins`, in `tests/web/test_uploaded_times.py`. It fails without the fix.

**Cost.** The `min` or `max` of such a column is a time in microseconds, and no longer text.

**A regression.** The earlier fix had refused `t >= '2024-01'` and `t <> ''`. Such constants are compared as text again.
