# A confirmed frame was doubted again

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** After `frame="icrs"` had settled a remark about B1950, positions that were weighted by `ra_err` were refused, and the catalog's CSV began with a comment.

**Cause.** The doubt was stored on every column with `ra` or `dec` in its name.

**Fix.** It is no longer stored on errors. A second position keeps it on purpose, for `frame` vouches for one position, and the remark may well be about the other. A CSV of such a catalog still has a comment, and needs `frame` when it is read.

**Test.** `test_a_doubt_about_the_frame_is_not_stored_on_the_errors_of_a_position`, in `tests/files/test_travelling_units.py`.

**Cost.** None.
