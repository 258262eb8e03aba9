# With GROUP BY, corr of Julian dates was far off

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `grouped_corr_loses_its_digits.py` showed it. It gave 0.55 for 0.95, and sometimes more than 1.

**Cause.** DataFusion's grouped `corr` adds up raw squares. Its variances and regressions do not, but they round the
mean whenever two pieces are merged. So a constant column had a small spread, and got a correlation and a slope instead
of a null.

**Fix.** All variances, covariances, correlations and regressions now share one state and one way to merge it, on
distances from the first value (`query/src/moments.rs`). As in PostgreSQL, `corr` of a NaN is NaN, and `regr_r2` of a
constant first argument is 1.

**Test.** `test_julian_dates_keep_their_digits` and `test_a_constant_has_no_spread_and_gives_no_slope` in
`tests/test_statistics.py`.

**Cost.** A group's state is 32 bytes for a variance (it was 24) and 64 for the others. Nodes send these states, so
gateways and nodes must be of one version.

**Independent check.** Its script passes. Groups, nulls, constants, empty inputs and `DISTINCT` had DuckDB's answers, to
within DuckDB's own rounding of Julian dates.
