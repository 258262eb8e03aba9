# Some DISTINCT aggregates failed beside others

**Found by** a developer or a checker (the record does not say which).

**How it showed.** A `sum` of decimals beside a `count(DISTINCT ...)` was an error, and so was a `stddev(DISTINCT ...)`
beside another aggregate. It has no script.

**Cause.** DataFusion turns one `DISTINCT` aggregate into groups, and the other sum into a sum of sums, which has
another type. Where it cannot make groups, it has no deviation of distinct values.

**Fix.** That rule passes over an aggregate with such a sum (`sql/src/exact/distinct.rs`). Variances and deviations keep
their own distinct values (`query/src/moments.rs`).

**Test.** `test_a_sum_of_decimals_may_stand_beside_a_distinct_aggregate` in `tests/test_decimals.py`, and the
statements under "Several aggregates, of which some are DISTINCT" in `tests/test_forms.sql`.

**Cost.** Nodes send those values in another form, so gateways and nodes must be of one version.

**Independent check.** Sums of decimals, distinct or not, and distinct deviations and variances were put side by side, with groups, nulls,
both zeros and a `FILTER`. They had DuckDB's answers.
