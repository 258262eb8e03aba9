# ORDER BY with an OFFSET and no LIMIT skipped arbitrary rows

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `offset_without_limit_loses_order.py` showed it. It happened in subqueries, and beside a subquery
with one value.

**Cause.** DataFusion's operator for an offset does not say that it needs its input's order, so the sort below it was
dropped as useless.

**Fix.** A demand for the order is put between the two while the plan is optimised (`sql/src/exact/screen.rs`).

**Test.** The statements under "An OFFSET counts in its own order" in `tests/test_forms.sql`.

**Cost.** The sort is now done, and must fit in memory as any other.

**Independent check.** Its script passes. Fifteen more places for an `OFFSET`, some with 30,000 rows, had DuckDB's
answers.
