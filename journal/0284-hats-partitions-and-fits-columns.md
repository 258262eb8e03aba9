# Reading fewer partitions of HATS, and FITS columns faster

**HATS.** A match in a small region read every row of a remote catalog. The client now leaves out the partitions that the region cannot need. For a side that is searched,
it keeps those whose neighbours touch the region, which covers two radii. This happens after the ids are settled, so no answer changes: a table whose rows are numbered is read whole.
Pruning before the files are opened would also save a request for each footer. It was not done, because the check of `hats_nrows` needs them all, and Python opens a table before it knows the question.
