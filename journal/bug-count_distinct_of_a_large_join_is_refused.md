# `count(DISTINCT)` beside `count(*)` is still refused for a large join

**This is open.** It has not been fixed yet.

**Found by** a developer or a tester, after [the fix for a smaller table](bug-count_distinct_beside_a_count_is_refused.md).

**How it shows.** With `--working-memory 150`, the statement is refused over a cross join of 5.6 million rows in 300 groups. The message blames a window or one huge group, and there is neither.

**Cause.** It has not been found. The rule for dividing groups among buckets is in `query/src/pace/grouping.rs`.

**Test.** [`count_distinct_of_a_large_join_is_refused.py`](../tests/known_issues/count_distinct_of_a_large_join_is_refused.py), which is expected to fail.
