# pyarrow's table of an astropy file was a `Conflict` when it was sent again after the upgrade

**Found by** an independent check of another fix.

**How it showed.** In the independent check of [the fix for astropy's tables](astropy_repeat_conflicts_after_the_upgrade.md). It has no script.
Commit 5aa71dc stored `pq.read_table(path)` of a file that astropy had written, with a column of bytes, a masked column or a `Time`. The same call with the same key was then
refused as "other data". A sender who chose a new key would have stored the rows twice.

**Cause.** That commit ignored astropy's notes in such a table. [They are now heeded](arrow_table_ignores_its_metadata.md), which gives the table other columns.

**Fix.** Before such a table is refused, it is compared with the key's batch once more, just as it was given (`Table::as_read_earlier`). As before, that second sending can never store anything.

**Test.** `test_pyarrows_table_is_a_repeat_of_the_columns_that_its_file_has`, in `tests/test_astropy_repeats.py`. All its twelve cases were seen to fail without the fix.

**Cost.** None beyond that of the earlier fix.

**What is still refused, and rightly.** A table whose positions are in radians. That commit took them for degrees, so the stored stars are in the wrong place.
A receipt would tell the sender that the table is stored, which is not so. The batch should be retracted, and the table sent under a new key.

The real `5aa71dc` then stored eight kinds of such file, each as a table, a dataset, a stream and a path. Apart from those in radians, each that it had stored got its first receipt, and a variant with one other id was a `Conflict`.

**Independent check.** The real `5aa71dc` stored seven mixtures of NaNs, bytes, masks and times, each as pyarrow's table, a slice of it, a dataset and a stream, in an embedded store.
All 28 were acknowledged when they were sent again. All 56 variants with one other value or one row fewer were a `Conflict`, and no count changed.
