# A map that was even inside an error circle held no alert

**Found by** an independent tester.

**How it showed.** No level below 1 selected anything, and the level 1 selected the whole sky.

**Cause.** Pixels of equal density share the level that follows all of them, so the step that crossed the limit was left out, however much probability it had.

**Fix.** A region that would be empty, or over 0.2 short of its level, also gets the next step, unless that would be the whole sky. The credible levels are as they were. A stored map tells that step from the empty sky by the last bit of its level.

**What we did not choose.** To break ties by the pixels' numbers would leave out an arbitrary corner, or the centre. To include every crossing step would change the regions of ordinary maps. Our first limit was a fifth of the level, which changed the half-probability regions of maps with a few broad terraces.

**What is left.** A map of over 262,144 steps is stored in pieces, and does not get the extra step.

**Test.** `test_a_map_that_is_even_in_a_circle_holds_that_circle`, in `tests/test_region_sets.py`.

**Cost.** An even map that release 0.6 stored must be put again, for it has one level everywhere.
