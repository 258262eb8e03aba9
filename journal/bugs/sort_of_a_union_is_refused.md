# A sort of a union of many catalogs was refused for want of memory

**Found by** an independent tester of the clients.

**How it showed.** On a default gateway, an `ORDER BY` over a `UNION ALL` of 16 catalogs of 400,000 rows was refused, though one catalog of as many rows was sorted.
Looking for the same mistake, we found that a union of 16 groupings, or of 16 windows, was refused too.

**Cause.** DataFusion sorts each side of a union by itself and merges them, and it runs all the sides at once. Each of those steps plans as if it had the statement's memory to itself.

**Fix.** A union's rows are gathered and then sorted once (`repartition_sorts` in `sql/src/session.rs`). If several of its sides have a sort, groups or a window, they run one after another (`sql/src/exact/screen.rs`).
A lock that the sides share was considered, but a merge that waits for a row of each side would then never end. So the union has one partition instead.

**A wrong guess.** Sides that were run in turn still seemed to leak memory. Our trial had repeated the same side, which is [computed once and kept](../../docs/reference/sql.md#parts-that-are-used-twice).

**Test.** `test_the_sides_of_a_union_need_not_fit_in_memory_together`, in `tests/sharing/test_spilling.py`. Both cases fail without the fix.

**Cost.** Such sides no longer overlap in time. Sixteen small groupings took 0.4 s where they had taken 0.2 s, in single runs of a barely optimised build.
