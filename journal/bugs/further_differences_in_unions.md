# Not all the differences from DuckDB in nested unions came from exchanged columns

**Found by** the independent search of commit 5aa71dc.

**How it showed.** An earlier search had put 17 differences down to
[`union_swaps_columns.py`](union_swaps_columns.md) without reading them, and had not kept them. So 2,000 new nested
unions, whose sides use two names in either order, were put to 5aa71dc. It answered 23 wrongly, and failed on 21 with
internal errors. With the fixes of that day, 43 of those 44 were right, and one was still wrong.

**Cause.** That one was [a bug of its own, in ORDER BY](order_by_takes_a_subquerys_column.md). The other 43 were not
traced one by one. Whether any of the first 17 was that bug cannot be known.

**Fix.** See those two entries. All 2,000 statements now have DuckDB's answer.

**Test.** The nested unions of `tests/random_sql/richer.py`, and the tests that those entries name.

**Cost.** None.

**Independent check.** Unions with exchanged names were tried by hand with `BY NAME`, `EXCEPT`, `INTERSECT`, `WITH`, groups, and limits on one side. All had DuckDB's answer,
and so had the nested unions of [a new long run](../richer-random-statements.md). The 2,000 statements above were not run again.
