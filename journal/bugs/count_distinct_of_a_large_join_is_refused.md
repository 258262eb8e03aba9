# `count(DISTINCT)` beside `count(*)` was still refused for a large join

**Found by** a developer or a tester, after [the fix for a smaller table](count_distinct_beside_a_count_is_refused.md).

**How it showed.** With `--working-memory 150`, the statement was refused over a cross join of 5.6 million rows in 300 groups.

**Cause.** We had suspected the buckets, but the pool's own message named the first half of the aggregate, which runs on the gateway after a join.
When memory runs out, DataFusion passes that half's states on, and asks again for what it still holds. With a `DISTINCT` that was still too much. We infer that its table of values keeps its capacity.

**Fix.** Such a half is begun afresh for each chunk of its input, as it is for each piece on the nodes (`in_chunks` in `query/src/pace/grouping.rs`).

**Test.** That statement, in `tests/embedded/test_large_statements.py`.

**Cost.** A value that recurs in several chunks reaches the second half once for each. It was not timed.
