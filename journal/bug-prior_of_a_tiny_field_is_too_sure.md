# A prior is too sure in a tiny field

**This is open.** It is what remains of [a wider bug](bug-prior_misjudges_clusters_and_tiny_fields.md).

**Found by** an independent tester of the clients, and the developer who mended that bug.

**How it shows.** In a field of three rows, or one under about 15" wide, the measured density is that of a whole pixel, and chance pairs seem sure.

**Cause.** Rows that are so close are taken for the detections of one star, and so few for those of a sparse survey (`sky/src/crowding.rs`). The rows' errors could tell the first case, but that has not been tried.

**Test.** [`prior_of_a_tiny_field_is_too_sure.py`](../tests/known_issues/prior_of_a_tiny_field_is_too_sure.py), which is expected to fail.
