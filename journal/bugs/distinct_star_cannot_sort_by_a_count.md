# A DISTINCT with a star cannot be sorted by its count

**This is open.** No answer is wrong. **Found by** an independent checker of earlier fixes. The release has it too.

**How it shows.** `SELECT DISTINCT *, count(*) AS n ... GROUP BY 1 ORDER BY count(*)` is told that the count must be selected, though it is. Naming the columns works, and so does `ORDER BY n`.

**Cause.** It has not been traced. It needs both the `DISTINCT` and the `*`.

**Test.** [`distinct_star_cannot_sort_by_a_count.py`](../../tests/known_issues/distinct_star_cannot_sort_by_a_count.py), which is expected to fail.
