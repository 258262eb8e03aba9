# A match at an epoch left the rows of a saved result where they were

**This is fixed.** It was a silently short answer, in no release.

**Found by** an independent review. A saved match of Gaia's stars gave no pair at an epoch where the catalog gave one.

**Cause.** A saved result does not record which columns are motions. Those called `left_pmra`, or by a name that was declared for the catalog, were not recognised.
If the other side had motions, nothing was refused.

**The fix.** A match that would have to move a saved result is refused unless that has motions under the usual names. This also refuses a result whose rows really have no motion,
because the two cannot be told apart. Recognising `left_pmra` would have mended only one of the cases. Recording the motions with each result would mend all, and was not tried.

**Its test** is `test_a_saved_result_is_moved_or_refused` in [test_motion.py](../../tests/test_motion.py).
