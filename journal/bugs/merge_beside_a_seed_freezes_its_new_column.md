# A merge beside a seed froze the seed's new column

**Found by** an independent tester, in release 0.6.

**How it showed.** If `merge_objects` ran while a seed added a column of small integers, that column could never be widened to floats. It happened in about 30 of 40 tries.

**Cause.** The merge noted the columns that it began with, but wrote its rows with the newer ones. A column with no note is taken to have held anything.

**Fix.** A merge notes that it has no value of its own in any of the columns that it writes.

**Test.** `test_a_merge_beside_a_seed_leaves_its_new_column_free_to_widen` in `tests/test_survey_objects.py`, which fails on 0.6. It runs the race eight times.

**Cost.** None.
