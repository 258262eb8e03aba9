# A result can differ from a save that came before its first reading

**This is open.** **Found by** the developer who [made readings agree](0650-a-large-result-reads-the-same-twice.md).

**How it shows.** A statement has a `LIMIT` with no full order, ties in a window or sums of floats. Its result is saved and then read, and the two have different rows, both right. A count or a `head` before the first reading can differ too.

**Cause.** The rows of such a save never reach the client, so it has nothing to keep.

**What was considered.**

| option | why not |
|---|---|
| Read first, and upload | A large aggregate runs twice, or all its rows cross the link twice |
| Have the gateway send the rows along | A save over a slow link takes minutes, for rows that are seldom read |
| Refuse a reading that differs from the saved table | It refuses most readings of a saved `avg`, for its last bits |
| Answer later readings from the saved table | This is the one to build. A saved table has no order, so the planner must first tell the client how to sort it again |

**Test.** [`result_differs_from_its_earlier_save.py`](../tests/known_issues/result_differs_from_its_earlier_save.py), which is expected to fail.
