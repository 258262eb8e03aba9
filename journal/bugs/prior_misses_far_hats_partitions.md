# A prior's density left out the partitions of a HATS catalog that were far from the region

**This is fixed.** It was a wrong answer, in no release.

**Found by** an independent review, which matched the same rows as a table and as a HATS folder.

**How it shows.** With a `region` and a `Prior` whose pixels are larger than the partitions, `p_match` was too high: 0.379 where the table gave 0.308.

**Cause.** The client reads only the partitions within two radii of the region, which is enough for partners and rivals. But the density counts the right rows of a whole pixel.

**The fix.** A right side whose density is measured is read whole. Reading just the pixels that touch the region would be quicker, and was not tried.
A prior with a fixed `density` still reads only the partitions nearby.

**Its test** is `test_a_density_counts_the_partitions_of_hats_that_are_far_from_the_region` in [test_probabilities.py](../../tests/test_probabilities.py).
