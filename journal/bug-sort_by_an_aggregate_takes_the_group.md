# An ORDER BY that computes with an aggregate can sort by the group instead

**This is open, and can give a wrong answer.**

**Found by** an independent tester of the last fixes.

**How it shows.** `SELECT n * 2 AS b, count(*) AS n FROM t GROUP BY n * 2 ORDER BY count(*) * 2` is sorted by the group. With `AS c` it is right. Commit 5aa71dc has it too.

**Cause.** It was not traced. DataFusion probably puts the name `n` for the aggregate, and then takes `n * 2` for the group.

**What was tried.** Nothing, for it was found too late. Refusing an aggregate in a computed key, if its `AS` is a name that a computed group uses, is left to try.

**Its test** is [`sort_by_an_aggregate_takes_the_group.py`](../tests/known_issues/sort_by_an_aggregate_takes_the_group.py), which is expected to fail.
