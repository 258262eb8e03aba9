# A join whose radius is a column gave no partial answer

**Found by** an independent tester of the core.

**How it showed.** With nodes down, `... <= 3 * a.err` was `Unavailable` in spite of `allow_partial`.

**Cause.** Every cell was asked for its largest radii, even those that the answer was to leave out.

**Fix.** The left catalog's missing cells are no longer asked. If the radii are the right side's, no fix is possible: an unreachable row might reach any left row, so no part of the sky can be called whole.

**Test.** `tests/cluster/test_partial_joins.py`. It fails without the fix.

**Cost.** None.
