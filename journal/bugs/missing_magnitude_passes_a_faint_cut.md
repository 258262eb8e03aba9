# A star with no magnitude passed `mag > 20`

**Found by** an independent tester who tried the manual's warnings.

**How it showed.** A NaN from a dict or from Arrow passed the cut, while the same rows from pandas did not.

**Cause.** Only a computed NaN was made unknown, and only on the greater side of a comparison.

**Fix.** In a `where`, every comparison of order with a NaN is unknown, so `NOT mag < 20` drops it too. Blocks are still
skipped by their bounds. SQL keeps PostgreSQL's order.

**Test.** `test_a_magnitude_that_is_nan_passes_no_cut`. Older tests that compared a `where` with SQL's order of NaNs now
expect those rows to be left out.

**Cost.** Each such comparison of floats makes one more pass over its column. This was not timed.

**Independent check.** NaNs of both signs were put through twelve cuts, with single floats, a struct's field, `NOT BETWEEN`, `abs`, `round` and a quoted number among them. None passed. A NaN does pass `<>` and `NOT IN`, which are no cuts.
