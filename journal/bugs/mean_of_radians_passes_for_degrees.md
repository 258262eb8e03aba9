# The mean of an upload's radians was taken for degrees

**Found by** a developer or a tester (the record does not say which).

**How it showed.** For a table with no units that fills the sky in radians, `distance(ra, dec, 0, 0)` was refused, but `distance(avg(ra), avg(dec), 0, 0)` was answered as if they were degrees. So was the mean of a column called `ra_rad`.

**Cause.** Only the labels of the very column that a function was given were judged. An aggregate's result is a new column, which has none.

**Fix.** `labels_behind` in `sql/src/lineage.rs` follows a position back through the functions that keep a unit, and through subqueries. The column that it finds is judged too, by its range, name and frame.

**Test.** `test_a_mean_of_positions_is_doubted_as_they_are`, in `tests/files/test_positions.py`. It fails without the fix.

**Cost.** An `AS` no longer hides a name such as `ra_rad`. If that holds degrees, write `1 * ra_rad`.

**Independent check.** A key that was twice in a `GROUP BY` shifted the labels to other columns, which is mended. Two means of Galactic columns were refused as a mix of frames, so a frame that only a name implies is no longer followed.
