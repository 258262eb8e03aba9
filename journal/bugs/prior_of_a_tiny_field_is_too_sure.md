# A prior was too sure in a tiny field

**Found by** an independent tester of the clients, and the developer who mended [a wider bug](prior_misjudges_clusters_and_tiny_fields.md).

**How it showed.** In a field of three rows, or one under about 15" wide, the measured density was that of a whole pixel, and chance pairs seemed sure.

**Cause.** Rows that are so close were taken for the detections of one star, and so few for those of a sparse survey (`sky/src/crowding.rs`).

**Fix.** The match is [refused, and asks for a density](../0661-a-density-that-cannot-be-measured.md), if the table is too small to be a survey and the two readings give different probabilities.

**What no fix can do.** A catalog does not say where its survey looked. A table of one row is the same bytes whether its field is 1" wide or a degree.
A tiny field inside a large table is the same bytes as a clump, or one star's detections, in a sparse survey. motion.md says how those are read.

**Test.** `test_a_density_that_the_rows_cannot_show_is_asked_for`, in `tests/test_probabilities.py`, fails without the fix. The test after it has small tables that must still be answered.

**Cost.** Some matches with a very small right table now need a `density`. A unit of a match with a prior carries one more number.

**Independent check.** A tester found that a retracted batch made a tiny catalog pass for a survey. That was mended, and the test has such a batch.
