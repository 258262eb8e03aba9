# A filter failed on the rows that it left out

**Found by** an independent tester of SQL.

**How it showed.** `var > 0 AND sqrt(var) < 2` was refused for a variance of -999. So was a cone that did not hold that
row.

**Cause.** Each term was tried on all the rows of a version, and the region was applied last.

**Fix.** The region is applied first. A term that fails is tried again on only the rows that the other terms leave
undecided, in whichever order works. See [0531](../0531-names-are-bound-before-terms-are-placed.md).

**Test.** `test_a_condition_does_not_fail_on_a_row_that_its_other_terms_decide`.

**Cost.** Nothing more is computed unless a term fails.

**What the first fix missed.** The same statement still failed in a `HAVING`, over a `LIMIT` and in a join on ids, which
DataFusion's own operators test. Their conditions now get the same guards. An `AND` among a statement's columns, in a
`CASE` or in an aggregate's `FILTER` still has none.

**Independent check.** A tester found that the client still tried terms in their written order on rows that have no
position. It now uses the same rule.
