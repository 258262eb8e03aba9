# percentile_cont over many small groups panicked

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `grouped_percentile_panics.py` showed it. It took over 100,000 rows in a piece or an upload.

**Cause.** Given many small groups, DataFusion stops grouping and passes each row on as a state. Its code for that does
not expect the second argument of `percentile_cont`.

**Fix.** That shortcut is switched off, on gateways and nodes alike (`session_config` in `query/src/pushdown.rs`).

**Test.** `test_a_percentile_is_found_for_each_of_many_small_groups` in `tests/test_statistics.py`.

**Cost.** Groups of mostly single rows are hashed twice, which is slower.

**Independent check.** Its script passes. No other input with so many groups was tried.
