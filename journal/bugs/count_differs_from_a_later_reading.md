# A count can differ from a later reading of its result

**This is open.** **Found by** the developer who [made readings agree](../0650-a-large-result-reads-the-same-twice.md).

**How it shows.** A statement filters or groups the rows of a `LIMIT` that has no full order. Its result is counted and then read, and the two numbers differ. Each is right for some run.

**Cause.** A count brings no rows, so the client has nothing to keep.

**Why it is not fixed.** To read such a result whenever it is counted would bring millions of rows to the client for `WHERE mag < (SELECT ... LIMIT 1)`, whose count never varies. To refuse the later reading would break programs that work.

**Test.** [`count_differs_from_a_later_reading.py`](../../tests/known_issues/count_differs_from_a_later_reading.py), which is expected to fail.
