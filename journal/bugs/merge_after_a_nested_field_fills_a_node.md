# A merge filled a node once a list's items had gained fields

**Found by** an independent tester of sharing.

**How it showed.** A batch of 2 MB had lists of structs, whose items later gained three cutouts. The next merge took
each holder past 4 GiB, and again after a restart.

**Cause.** The steward counted what new columns add to each row, and nothing for each item of a list.

**Fix.** The steward bounds the number of items by a segment's stored size. A segment that could swell greatly is merged
only with others that have its own columns. See [0530](../0530-old-rows-are-weighed-before-they-are-converted.md).

**Test.** In `tests/sharing/test_swollen_lists.py`, `test_new_segments_are_merged_without_the_old_one_that_would_swell`.

**Cost.** Such a cell keeps a few more segments for each set of columns that it has had.

**Independent check.** An independent tester added the cutouts to lists of lists and to lists inside a structure, and also as arrays of a fixed size. Other such catalogs changed before their flush, and then had a batch retracted and expired. Neither the node nor the gateway passed 172 MiB, every count was right, and nothing was left unmerged.
