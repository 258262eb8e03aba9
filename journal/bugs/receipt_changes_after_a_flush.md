# Whether a receipt could be read depended on how rows were stored

**Found by** an independent tester of the night's features.

**How it showed.** A filter divided by a zero that was two degrees from the visit. The table was unread before a flush,
and readable after it.

**Cause.** A filter was tried on every row that was read, and which rows are read depends on the sizes of the segments.

**Fix.** Terms now [guard each other](guarded_filter_fails_on_rows_it_excludes.md). That mended the case as it was
found, but not one with no guard. So if a filter fails on a right segment, it is tried again on only the rows that are
within reach of a left row.

**Test.** `test_a_condition_does_not_fail_on_a_row_that_is_near_no_left_row`.

**Cost.** Nothing more is computed unless a filter fails. With motions or errors, the reach is a bound, so a row a
little beyond the limit can still fail.
A self-match also asks whether a row would pass on the other side. A row on which that fails is taken not to, and each
such row is found by halving.

**Independent check.** An independent tester used filters with no guard, on the right side, on both sides and with `find="nearest"`, in an embedded store. The zero lay 3.4 arcseconds from the visit. The three tables of one arcsecond arrived and the two of five were unread, both before and after 390 more batches and a new opening.
