# The originals of a load's merged parts were deleted though nobody had looked for the merged segment

**Found by** an independent check of another fix, by reading.

**How it showed.** It was found by reading, in a check of `late_merge_destroys_acknowledged_batches`, and has no script of its own.
With the merged segment of an unfinished load taken off its disk, the sweep still deleted the segments that it had replaced.

**The cause.** Two fixes met. One keeps originals until their replacement has been seen, and looked for that only among the catalogs. The other has the steward merge the parts of unfinished loads.
A load is no catalog, and once it is whole, its segments belong to a catalog that was created at another version. So the replacement was taken to be out of use, and nobody asked for it.

**The fix.** A replacement that was not made in a catalog is looked for in every load and catalog.

**The test** is `the_merged_parts_of_a_load_are_kept_too_whether_or_not_it_is_whole_by_then`. It was seen to fail without the fix.

**The cost.** The steward makes one look-up in each catalog for each such replacement, once for each sweep.

**Independent check.** By reading, a load's first version never names a catalog unless the load has one part, so the look-up cannot go to the wrong one.
Two loads of 240 parts each were sent to ten nodes, while a rack and one more node were wiped or rolled back 15 times. Their parts were merged meanwhile, and seven commits were renewed.
Searches and matches then gave just what an embedded store gave for the same rows, and did so again after one load had been retracted and had expired.
