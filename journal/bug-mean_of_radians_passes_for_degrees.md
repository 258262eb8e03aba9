# The mean of an upload's radians is taken for degrees

**This is open.** It has not been fixed yet.

**Found by** a developer or a tester (the record does not say which).

**How it shows.** For a table with no units that fills the sky in radians, `distance(ra, dec, 0, 0)` is refused, but `distance(avg(ra), avg(dec), 0, 0)` is answered as if they were degrees. A declared unit is converted rightly.

**Cause.** `check_labels` in `sql/src/guard/frames.rs` reads the note of that range from the column that a function is given. An aggregate's result is a new column, which lacks the note.

**Test.** [`mean_of_radians_passes_for_degrees.py`](../tests/known_issues/mean_of_radians_passes_for_degrees.py), which is expected to fail.
