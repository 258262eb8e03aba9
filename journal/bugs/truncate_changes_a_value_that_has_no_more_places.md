# `TRUNCATE(16.06, 2)` was 16.05

**Found by** an independent tester of the connectors.

**How it showed.** A histogram by truncated magnitudes had empty bins beside double ones.

**Cause.** DataFusion cuts off `x * 100`, which is rounded, and for 16.06 is just under 1606.

**Fix.** A double is taken to the nearest step, and one step back if that is larger than it (`cut_off` in `query/src/whole.rs`). A 32-bit float is as before: as a double it really is less than 16.06.

**Test.** `test_cutting_a_double_off_at_its_own_places_changes_nothing`, in `tests/test_whole_values.py`. It fails on 5727d02d.

**Cost.** None.
