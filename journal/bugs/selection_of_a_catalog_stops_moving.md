# The rows that are selected from a catalog stop moving

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A catalog had motions under names of its own. The answer of a search still had those columns, but a match at an epoch left its stars standing.

**The cause.** Only `export` marked which columns were the motions.

**The fix.** A search marks them too. A statement may have moved its positions, and a match has two, so their answers only carry a doubt, as a CSV does. A side that has such columns and no motions is refused at an epoch.

**Its test** is `test_rows_that_have_lost_track_of_their_motions_are_not_left_standing`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** The CSV of such a catalog starts with a comment.
