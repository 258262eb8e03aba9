# A pyarrow dataset lost its files' units, masks and scales of time

**Found by** an independent tester of the clients.

**How it showed.** With `pyarrow.dataset.dataset(folder, schema=...)`, the radians of astropy's files were stored as degrees, and masked values as real ones. In a dataset whose first file had times in UTC and whose second had them in TAI, all were read as UTC, which is 37 seconds off.

**Cause.** The files were compared with one another, but not with the dataset's own schema, and not in their scales of time.

**Fix.** Both are now compared, and a dataset that would lose anything but the unit `deg` is refused (`python/skyweave/_datasets.py`).

**Test.** `test_a_dataset_is_refused_if_its_own_schema_loses_what_its_files_declare` and `test_a_dataset_does_not_read_every_files_times_on_the_scale_of_the_first`, in `tests/files/test_ways_in.py`, were seen to fail without the fix.

**Cost.** A dataset whose own schema leaves out a unit used to be stored without it, and is now refused.

**Independent check.** Eight kinds of astropy file were read as datasets, filtered datasets, unions and scanners, with and without a bare schema. No unit, mask or frame was lost unless a column was renamed, and UTC mixed with TAI was refused. With a bare schema, a time in UTC is stored as its two columns `jd1` and `jd2`. A scanner that would lose a mask or a frame by renaming [has since been refused](scanner_rename_loses_mask_and_frame.md). The two columns of the time remain.
