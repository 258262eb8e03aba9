# After the `margin` setting was raised, each row of an upload was copied into every cell nearby

**Found by** a developer, who checked whether an upload's margin could miss a pair on cells that have split.

**How it showed.** No pair was missed: 140 matches on finely split cells, at radii on both sides of the margin, counted as many pairs as a k-d tree.
But in a store whose cells had split under the usual margin, and which was then opened with a margin of 900", a match with an upload of 300,000 rows took 1.7 GiB and 6 s. With the usual margin it took 0.2 GiB and 0.1 s.

**Cause.** [An earlier fix](changed_margin_multiplies_rows.md) narrows a new catalog's margin to fit the cells that there are. An upload's margin was held only to the setting.

**Fix.** An upload gets no margin if its query reaches further than a new catalog's margin would (`upload_margin`, in `cluster/src/gateway/read/query.rs`). Its rows are then read in their own cells, as for any wide radius.

**Test.** `test_an_upload_gets_no_margin_that_is_far_wider_than_the_cells`, in `tests/embedded/test_changed_margin.py`, was seen to fail first.

**Cost.** A match with an upload on its right, or a mutual one with an upload on its left, now looks through the list of split cells for the smallest. That time was not measured.

**Independent check.** 360 matches with an upload on the left, the right or both sides had exactly the pairs of a k-d tree. They asked for all, nearest and mutual pairs, or were SQL joins, at radii from 2" to 200". The cells were finely split around RA 0 and the pole, and the store was opened with margins of 1", 900" and the usual one. Memory was not measured.
