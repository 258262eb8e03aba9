# Reading fewer partitions of HATS, and FITS columns faster

**HATS.** A match in a small region read every row of a remote catalog. The client now leaves out the partitions that the region cannot need. For a side that is searched,
it keeps those whose neighbours touch the region, which covers two radii. This happens after the ids are settled, so no answer changes: a table whose rows are numbered is read whole.
Pruning before the files are opened would also save a request for each footer. It was not done, because the check of `hats_nrows` needs them all, and Python opens a table before it knows the question.

**FITS.** Each value of a binary table was copied by a call of unknown length, and each column got a mask before anyone knew that it had a null.
Numbers are now gathered at a fixed width, and a mask is made only if it is needed. The two changes were not timed apart.
The file had 500,000 rows of ten columns as FITS_LDAC. The machine was busy, the reader was compiled at `opt-level=1`, and the two builds did not take turns.

| reader | processor time, after a first run |
|---|--:|
| before, as a table of a statement | 0.19 to 0.28 s |
| after | 0.15 to 0.19 s |
| astropy's `Table.read`, which leaves the bytes as they are | 0.06 to 0.07 s |
| astropy, and then each column in the machine's byte order | 0.13 to 0.17 s |

So the aim of being no slower than astropy is still missed on this kind of file.
