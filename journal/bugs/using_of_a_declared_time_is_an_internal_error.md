# Counting a join on a declared time could be an internal error

**Found by** an independent tester of the fixes to answers.

**How it showed.** `SELECT count(*) FROM x JOIN y USING (t)` failed with an internal error if just one `t` was a VOTable's text of times.

**Cause.** `prepare_keys`, in `sql/src/exact/types.rs`, cast the key twice. DataFusion wants each key of a `USING` to be a column, and sees through only one cast.

**Fix.** Every name has been found by the time that keys get their types, so the join becomes an ordinary `ON` there. A key of any type may then be any expression.

**Test.** The two counts of a `USING` in `test_declared_times_keep_any_year_and_every_digit`, in `tests/web/test_uploaded_times.py`. They fail without the fix.

**Cost.** None.
