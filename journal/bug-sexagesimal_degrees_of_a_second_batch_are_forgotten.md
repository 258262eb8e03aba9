# A catalog forgets that its second batch was in sexagesimal degrees

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-later_sexagesimal_batch_becomes_hours.md), and the release has it too.

**How it shows.** If a catalog began with decimal degrees, and then took sexagesimal degrees with `unit`, a later `010:41:04` without `unit` is read as hours.

**Cause.** `crates/batch/src/doubts.rs` knows only the note of the catalog's first batch.

**Test.** [`sexagesimal_degrees_of_a_second_batch_are_forgotten.py`](../tests/known_issues/sexagesimal_degrees_of_a_second_batch_are_forgotten.py), which is expected to fail.
