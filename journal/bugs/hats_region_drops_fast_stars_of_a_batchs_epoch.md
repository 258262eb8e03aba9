# A batch's match with HATS in a region lost fast stars

**Found by** an independent tester of matches.

**How it showed.** A star that had moved out of the partitions near the region was not found.

**Cause.** The client left out far partitions unless `at_epoch` was given, but a batch can imply an epoch.

**Fix.** No partition is left out if the match is of a batch, or if a table is given an epoch or a motion.

**Test.** `test_a_star_is_found_in_a_region_though_its_partition_of_hats_is_far`.

**Cost.** A batch's match with a HATS catalog reads all of it, even if the batch has no epoch, for the client does not
know that.

**Independent check.** A tester matched a fast star in HATS by nearest and mutual matches of a batch, by a catalog with at_epoch, and from exported files. The count was the same with and without a region, and the same as for the stored catalog.
