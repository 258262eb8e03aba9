# Counting a join on a declared time can be an internal error

**This is open.** **Found by** an independent tester of the fixes to answers.

**How it shows.** `SELECT count(*) FROM x JOIN y USING (t)` fails with an internal error if just one `t` is a VOTable's text of times. Write `ON x.t = y.t`.

**Cause.** `prepare_keys`, in `sql/src/exact/types.rs`, casts the key twice, and DataFusion sees through only one cast. This is a regression from comparing such texts as times. One cast straight to the other side's type was considered, but it would read the text in that side's time zone.

**Test.** [`using_of_a_declared_time_is_an_internal_error.py`](../tests/known_issues/using_of_a_declared_time_is_an_internal_error.py), which is expected to fail.
