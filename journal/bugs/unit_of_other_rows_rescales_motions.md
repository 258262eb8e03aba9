# The unit of other rows rescaled motions

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** Motions with no unit were multiplied by 1,000 once a later batch, or another file of the folder, came in arcsec/yr.

**The cause.** A column with no unit took any that it was given, unless its motion had been declared. But for a motion or an error, no unit means mas/yr or arcseconds.

**The fix.** Such rows are never put together if that would change what either means. This holds in both orders, for folders and for batches.

**Its test** is `test_motions_without_a_unit_are_not_lent_another` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** If a catalog has its errors in mas, each later batch must say so too, by its own unit or as `error="sigma:mas"`.

**Independent check.** A tester mixed motions with no unit and in arcsec/yr across parts, replacements, FITS extensions and datasets, and all were refused. Motion columns that were added later by evolve did take the other unit, but a match refuses to move rows by such columns.
